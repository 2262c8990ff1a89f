# guards-3: one tenant's deletions took every node past its memory

Status: fixed

**Found by** a model that tested the limits.

**How it showed.** After 300 deletions of 640 bytes, one covered line took a node of 512 MiB past 768, and again after each restart.

**Cause.** Purges and scans compiled all the selectors at once, and nothing paid for them.

**Fix.** A tenant's deletions of one signal may compile to 64 MiB. A scan borrows the memory of those that it may meet. A purge reserves it, and takes only as many as fit, so the next takes the rest.

A store in which 872a33df had accepted 393 such deletions was served by a node of 512 MiB. It peaked at 267 MiB, and the lines had left the bucket after 68 s.

**Test.** `TestATenantsDeletionsAreBoundedByWhatTheyCompileTo`, `TestAScanPaysForTheDeletionsThatItCompiles` and `TestDearDeletionsArePurgedAFewAtATime`.

**Cost.** That tenant's queries are refused while they may meet the rows and the node lacks the memory. In the run above its queries of metrics were still refused after four minutes, probably because the cache of recent samples had the deleted one.

**The script was replaced** when covered rows came to be rejected, since it demanded 204 for one. The one in lab/bugs sends the line beside another, so that it is stored all the same. It demands the 400, a purge, and the same bound on memory.
