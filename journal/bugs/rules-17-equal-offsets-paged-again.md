# rules-17: ended alerts paged again when a source's offset was taken away

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** No row was late, and the alert paged again within 33 s of the edit.

**Cause.** Replays compared the groups' present offsets, and not those of the time that they went over.

**Fix.** They compare the texts that were in force together. A time with a longer offset is a gap.

**Test.** `TestTakingAwayASourcesLongerOffsetPagesNothingAgain`.

**Cost.** None.

**Since then.** [No alert is dropped for doubt](../saying-when-blind.md), so this one is sent with `pail_doubt`. The test is `TestTakingAwayASourcesLongerOffsetMarksWhatItPagesAgain`.
