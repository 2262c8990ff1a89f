# operator-1, restore-4: a deletion could not be lifted while its rows kept coming

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** With a sample every 5 s, a lift still answered false after 300 s, and every sample was dropped.

**Cause.** The survey counted every block with a covered row, however late that row had come.

**Fix.** Once the old segments have gone, the old rows are in the blocks that the next search finds. The node remembers those, and waits only for them. Purging within the flush was not built, since one slow selector would then hold up every tenant's flushes.

At first a second wait on an idle store got the first one's answer (restore-4). While there are no segments, each search now counts all that it finds.

**Test.** `TestADeletionIsLiftedThoughItsRowsKeepComing` and `TestAnIdleStoreIsSearchedAnewForEachWait`.

**Cost.** While covered rows keep coming, each node must be asked twice, about a minute apart, before it says that the old ones have left.
