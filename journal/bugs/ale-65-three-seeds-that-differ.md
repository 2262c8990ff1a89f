# ALE-65: a rule that left its group and came back paged again, or recorded a sample too many

Status: fixed

**Found by** a sweep of `internal/rules/oracle` from seed 84000000, in 3 of 2,000 worlds. No world of it lost a page.

**How it showed.** In 84000616 and 84000901 a group is renamed while an alert fires, and later gets its name back. The alert, which had ended in between, paged again with `pail_doubt`, though no row was late.
In 84000637 a group is deleted while a higher offset has paused it, and is loaded again. A rule then recorded one sample of an alert that had ended with the deletion.

**Cause.** There were two, both in the product and neither in the judge.

1. A replay takes an episode to last until its rule's next evaluation in that group. For a rule that was away, that is its return, so the episode seemed longer than the ledger had it.
2. A rule's series from before its absence were ended at its own first turn. A rule that stands before it and reads them had its turn first.

**Fix.** An episode that the first evaluation after the return does not find again ends where the rule left. And a pass ends all absences before it evaluates any rule for that time.

**Test.** The three seeds are in `TestSeedsThatOnceDisagreedAgree`.

**Cost.** A group that has earlier texts looks for absences twice in each evaluation.
