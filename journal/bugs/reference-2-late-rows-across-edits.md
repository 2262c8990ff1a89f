# reference-2: late rows from before an edit were lost, or cut another page

Status: fixed

**Found by** the comparison with a plain reference, in `internal/rules/oracle`.

**How it showed.** A rule that had moved into a slow or paused group was not replayed for the time before. After a split, the late alert came from the rule that no longer gave it, and its end cut the other's page each minute.

**Cause.** Replays were taken back before their floor was set, and followed only whole rules.

**Fix.** They are taken back afterwards. A rule is also replayed as the one that it has a part of, and a late alert belongs to the rule that gives it now.

**Two quick edits.** A rule that left before its first evaluation was never replayed for the rows that it had taken over, so it is now evaluated as it leaves. And a replay took a namesake's alerts before that had its own, so the judged rule now goes last.

**Test.** `TestBakeriesThatOnceDisagreedAgree`.

**Cost.** For some hours after namesakes were rewritten together, each replays the others too. With over 4 of them, none does.
