# copies-9: a node goes on showing a sample that a repair has given up

Status: open

**Found by** `TestRestoresAndRepairsLoseOnlyWhatTheySay`, with the seeds 9386, 9532 and 9767, in some of their runs.

**How it showed.** A sample was acknowledged, undone by a restore, and named as a loss. With 9386 and 9767, one node then showed it and the other did not. With 9532 no node did, until after a later restore. It was never a deleted row, and counted once.

**Cause.** A replica that has read a commit does not read the record that a repair puts in its place. The marked test shows that. That the seeds have this cause is likely, and was not proven.

**Fix.** None was tried. Replicas could start again whenever a repair notes a loss. But then the one that still holds the rows could no longer save them by its flush. Start the query nodes again, and all agree.

**Test.** `TestBugASampleThatARepairHasGivenUpShowsOnAllNodesOrOnNone` is marked.

**Cost.** None.
