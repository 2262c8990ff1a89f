# blind-4: a late row's alert was lost after its rule had moved in two steps

Status: fixed

**Found by** the reference's seed 91000488. It was the only one of 2,000 new seeds that lost a page.

**How it showed.** A rule was copied to a group with a longer offset, and the original was removed 14 s later. Rows from before that came six minutes late. Nothing paged, and no built-in alert fired.

**Cause.** The copy had made one evaluation, so its followers were taken back to its ancestors' rows. It then left out the rows that the original had passed, which took the followers forward again. They go back only once for each edit.

**Fix.** Leaving rows out makes the followers go back again, once the rule has evaluated rows of its own (`rules/pass.go`).

**Test.** That seed is in `TestBakeriesThatOnceDisagreedAgree`, and failed in each run before.
With the fix, those 2,000 seeds lost no page, and 2,000 more from 92000000 all agreed.
