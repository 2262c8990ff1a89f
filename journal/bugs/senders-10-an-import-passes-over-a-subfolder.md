# senders-10: an import passes over a subfolder of blocks

Status: fixed

**Found by** a model that tested senders and connectors. A folder had one block, and a subfolder with another. The import brought the first, and exited 0.

**Cause.** Only the folder's own entries were looked at.

**Fix.** Such a folder is refused, with the subfolder's name. Importing it could mix two tenants, or give two servers the same labels.

**Test.** `TestBlocksInASubfolderAreNotPassedOver`.

**Cost.** None.
