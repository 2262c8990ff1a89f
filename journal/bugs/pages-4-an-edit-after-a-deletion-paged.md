# pages-4: an edit just after a deletion paged for the deleted time

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** The page had `pail_doubt`, and no row was late. The second fix of rules-9 caused it.

**Cause.** A survey ran before the ancestor's record showed its last evaluations, and took their times for quiet.

**Fix.** It waits for that record, begins again when its rule gets another ancestor, and stops at an evaluation that fails.

**Test.** `TestAnEditAfterADeletionPagesForNothing`.

**Cost.** A second survey after such an edit.

**Since then.** [No alert is dropped for doubt](../saying-when-blind.md), so this one is sent with `pail_doubt`. The test is `TestAnEditKeepsTheMarkOfADeletion`.
