# marks-1: a mark hid a panic that Pail had caught, or that ended a node

Status: fixed

**Found by** a model that read the changes to the marks.

**How it showed.** A marked test that printed its expected failure passed, though it also printed a data race, a panic that had failed one request, or a node's crash. The marks of OVE-1 and TES-7 allow the checker's incidents, and a crash is one.

**Cause.** Only a crash of the test's own process counted as another failure. The checker's report also told only three incidents.

**Fix.** Each of those reports now counts, wherever it is in the output, and the checker tells every incident.

**Test.** `TestAFlakyTestMayPassButNotFailOtherwise`.

**Cost.** None. The two marks still allow other incidents, such as a failed fsck.
