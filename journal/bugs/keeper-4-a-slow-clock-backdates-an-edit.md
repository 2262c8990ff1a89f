# keeper-4: an edit from a machine with a slow clock applies to the past

Status: partly fixed

**Found by** a model that tested wrong clocks.

**How it showed.** A group that was loaded by a clock 50 s behind paged for a cause that had ended 30 s before.

**Cause.** An edit has the time of whoever makes it, and is only ever taken back to the bucket's.

**Fix.** If the last checkpoint is dated in its future, the editor asks the query nodes for the time, and goes by their lower median. That holds for `pail rules` and for a node that takes the request.

**What is left.** An editor that reaches no query node, or only those of 872a33df, goes by its own clock. So it does if half of the query nodes are slow too. Up to 3 s go unnoticed.

**Attempt.** An edit was dated by its shelf if it seemed over 10 s older. The marked test passed. But with a bucket an hour ahead of both the editor and the node, a new rule was not evaluated for that hour, and lost its alert.

**Why the editor cannot do better.** With no node to ask, it has two clocks. In one history it is 50 s slow, and the edit needs the bucket's time. In the other the bucket is 50 s fast, and the edit needs its own. Every reply that it gets is the same.
A node that starts later has a third clock. But all nodes must derive one time for an edit, since that names what a moved rule hands over, and they need not agree on whose clock is right. To have the first one store a corrected shelf was not tried.

**Test.** `TestAnEditFromASlowClockIsDatedByTheStores`, inspect's `TestAClockIsBehindOnlyAsFarAsMostQueryNodesSay`, and `TestBugASlowClockDoesNotBackdateAnEdit` for the rest.

**Cost.** `pail rules load` and `delete` also read the catalog. Where the bucket's clock is ahead, an edit waits up to 2 s for the nodes' answers. A node's vitals have one more field.
