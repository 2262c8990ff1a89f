# reference-2: late rows from before an edit were lost, or cut another page

Status: partly fixed

**Found by** the comparison with a plain reference, in `internal/rules/oracle`.

**How it showed.** A rule that had moved into a slow or paused group was not replayed for the time before. After a split, the late alert came from the rule that no longer gave it, and its end cut the other's page each minute.

**Cause.** Replays were taken back before their floor was set, and followed only whole rules.

**Fix.** They are taken back afterwards. A rule is also replayed as the one that it has a part of, and a late alert belongs to the rule that gives it now.

**What is left.** If a split and a second edit come within one interval, late rows from before them can be missed, or make the page too short. No fix was tried.

**Test.** `TestBakeriesThatOnceDisagreedAgree`, and `TestBugLateRowsOutlastTwoQuickEditsOfNamesakes` for the rest.

**Cost.** For some hours after namesakes were rewritten together, each replays the others too. With over 4 of them, none does.
