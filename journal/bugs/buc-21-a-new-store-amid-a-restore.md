# BUC-21: a node that started amid a restore made a new store, whose writes the rest of the restore destroyed

Status: fixed

**Found by** a tester of the operator's tools, who read the code, and a second who showed it on real processes.

**How it showed.** A snapshot was being copied into an empty bucket, and only `blocks/` was there yet. A node started, made a store, and acknowledged 50 writes. The copy then overwrote `store` with its secret, and no query found them.

**Cause.** A bucket counted as in use only for its lanes, its records or its witness. Blocks are copied first, and are nearly all the bytes.

**Fix.** A block counts too. The node then exits, and says that `store` is missing though the bucket is in use.

**Test.** catalog `TestNoStoreIsMadeInABucketThatHoldsOnlyBlocks`, seen to fail without the fix. In the tester's script the node no longer starts.

**Cost.** One more listing when a store is made, and in fsck and repair. A bucket that is emptied under a running node must be emptied again if that node has put a block meanwhile.
A bucket that is still wholly empty cannot be told from a new one.

**What that left.** A node that started on the empty target made a new store, as it must on any empty bucket. The rest of the restore then replaced its secret.

**Second fix.** [`pail restore`](../backup.md) first claims `witness`, the key that decides which node makes a store. Either the node wins and the restore is refused, or the restore wins and the node does not start.
internal/backup: `TestARestoreAndAFirstNodeNeverShareAPrefix` and `TestNoNodeOpensARestoreThatWasKilledAndItCanBeRunAgain`.
