# tools-11: on a full disk, one tenant's rows cannot leave a large shared block

Status: open

**Found by** a model that tested the operator's tools.

**How it showed.** With 60 MiB free, a tenant's expired rows stayed in a block of 120 MiB, and writes got 503.

**Cause.** A directory keeps 64 MiB free, and a rewrite needs twice what stays of the block.

**Fix.** None was tried. The operator must free some room.

**Test.** `TestBugADiskThatHasJustRefusedRowsHasRoomToRewriteABlock` is marked.

**Cost.** None.
