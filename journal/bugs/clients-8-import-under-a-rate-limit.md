# clients-8: under a rate limit, the import of a block never ends

Status: fixed

**Found by** a model that tested the clients and connectors. At 10,000 rows a second, each run gave up after a minute.

**Cause.** Eight writes compete for the rate, and one of them got only 429 for its minute.

**Fix.** A write gets 429 only for its tenant's own limit, so the import retries that without end.

**Test.** `TestAnImportWaitsOutARateLimit`.

**Cost.** If other senders take the whole rate, the import waits, and its bar stands still.
