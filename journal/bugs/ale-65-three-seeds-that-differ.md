# ALE-65: three of 2,000 new worlds have a sample that their calm runs lack

Status: open

**Found by** a sweep of `internal/rules/oracle` from seed 84000000. No world of it lost a page.

**How it shows.** In 84000616 and 84000901, whose edits race, `ALERTS` gets a late episode though no row was late. In 84000637 a recorded series has one sample too many. Each world has one node.
Each fails in 3 runs of 3, and did so before young alerts were repeated every 10 s.

**Cause.** It was not looked into, and no fix was tried.

**Test.** `TestBugRareSeedsAgreeWithTheirCalmRuns` is marked.

**Cost.** None.
