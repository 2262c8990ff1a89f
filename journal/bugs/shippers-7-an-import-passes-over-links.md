# shippers-7: an import passes over a broken link, and a linked folder of blocks in a subfolder

Status: fixed

**Found by** a model that tested the clients and connectors. With a block on a volume that was not mounted, the import exited 0 in silence.

**Cause.** The search for blocks entered no link, and took a broken one for a file.

**Fix.** It follows links, enters each folder once, and refuses a broken link.

**Test.** `TestNoLinkIsPassedOver`.

**Cost.** A broken link that was never a block must be removed first.
