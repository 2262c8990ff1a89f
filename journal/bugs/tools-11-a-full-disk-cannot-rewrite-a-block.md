# tools-11: on a full disk, one tenant's rows cannot leave a large shared block

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** With 60 MiB free, a tenant's expired rows stayed in a block of 120 MiB, and writes got 503.

**Cause.** A directory keeps 64 MiB free, and a rewrite needs twice what stays of the block.

**Fix.** New rows must also leave twice the size of the largest block free. A fixed reserve for the largest possible block would have taken over a gigabyte from every small disk.

**Test.** `TestADiskThatStillTakesRowsHasRoomToRewriteItsLargestBlock`. It replaces the marked test, which assumed that rows are refused only at 64 MiB.

**Cost.** A nearly full disk refuses writes earlier, by up to 1 GiB. With under 4 GiB free, an ingester looks at the sizes of all blocks once a second. A disk that something else has filled still needs room made by hand.
