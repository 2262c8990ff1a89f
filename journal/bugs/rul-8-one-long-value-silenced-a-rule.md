# RUL-8: one long value in a log line kept a rule from firing for anybody

Status: partly fixed

**What is left.** About 10,000 distinct values still fail the rule, and so silence its other alerts (`TestBugManyValuesSilenceNoOtherAlert`). A group's alerts must be bounded, and nothing tells which of them matter.

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** With one user name of 40 KB, the alert for `root` was never sent.

**Cause.** One series that could not be stored failed the whole rule.

**Fix.** `storable` cuts the longest values of such a series, drops labels if it must, and adds `pail_cut` with a hash of the
whole. It does so for recording rules too. If a rule's alerts pass 4 MiB, all long values are cut.
Whoever can write about 10,000 distinct values can still make the rule fail, which shows.

**Tests.** `TestOneSeriesThatCannotBeStoredSilencesNoOtherAlert`, `TestManyLongValuesSilenceNoOtherAlert`,
`TestAnyLabelsCanBeMadeStorable`.

**Cost.** None for series that could be stored.
