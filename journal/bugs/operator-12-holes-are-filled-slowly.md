# operator-12: after a restore and a repair, reads failed for two minutes

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A snapshot had 600 unswept commits, and reads got 500 for 119 s or more.

**Cause.** Each commit became a hole, and holes were filled one at a time.

**Fix.** Up to 64 are filled at once, each within memory that it has reserved.

**Test.** `TestReadsWorkAtOnceAfterASalvageOfManyCommits`.

The finder's script repaired the rollback in place, which is no longer promised. lab/bugs has one that salvages it, and demands every line of the first read.
That showed the same fault in the salvage, which read its 500 commits one by one in 169 s. It now reads 32 at once, and the simulated test demands the minute again.

**Cost.** Each hole still makes a small block of its own.
