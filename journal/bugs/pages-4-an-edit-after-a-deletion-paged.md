# pages-4: an edit just after a deletion paged for the deleted time

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** The page had `pail_doubt`, and no row was late. The second fix of rules-9 caused it.

**Cause.** Most likely, a survey that had not reached an ancestor's times passed for a quiet one.

**Fix.** Surveys no longer count for a rule that has been moved, renamed, split or joined.

**Test.** None yet.

**Cost.** Such a rule's late alerts within a deletion's gap are dropped, and counted.
