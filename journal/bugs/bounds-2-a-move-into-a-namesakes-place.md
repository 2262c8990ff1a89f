# bounds-2: a rule that moves into a namesake's place skips the rows between two offsets

Status: limit

**Why it is a limit.** [Pages come at least once](../saying-when-blind.md), so the behaviour stays.

**Found by** a model that tested the fixes to rules.

**How it showed.** Two rules had one name, in groups with a `query_offset` of 0 and 35 s. One edit moved the first away, and the second to where that had been. A cause within those 35 s never paged, with no fault. 872a33df does the same.
Of 300 random single edits of namesakes over several offsets, 10 went wrong. In most of those a firing alert was resolved, and paged again without `pail_doubt`.

**Cause,** as read from the code. The moved rule takes its namesake's key, so it counts as that rule rewritten, and gets no bridge. It is also the heir of its earlier self, and a division evaluates such rows only for a rule that is not.

**Fix.** A rule that arrives with its own expression in a namesake's place gets a bridge, as in any other place.

**What is left.** Of the same 300 edits, 6 still go wrong. None loses an alert: in each, one is resolved and pages again. All rewrite a namesake as well. No fix was tried for those.

**Test.** `TestARuleThatMovesIntoANamesakesPlaceSkipsNoRows`, and lab/bugs `TestBugAnEditThatMovesAndRewritesNamesakesPagesOnce` for the rest.

**Cost.** None.
