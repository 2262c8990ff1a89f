# RUL-23: a template's `query` did not see what its group had just recorded

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** An annotation said 1 where 9 had just been recorded.

**Cause.** Only the expression was looked at.

**Fix.** A rule whose templates call `query` may read anything, so its group's samples are committed first.

**Tests.** `TestATemplateSeesWhatItsGroupHasJustRecorded`.

**Cost.** One more commit before such a rule, if an earlier one recorded anything.
