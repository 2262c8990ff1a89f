# SEC-18: requests within their limits together took a small node past its memory

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Six tenants wrote and read beside 2,048 idle connections, and a node of 256 MiB reached 357.

**Cause.** A profile of the heap showed three.

- The timer that ends the losers of a raced request kept the request's body for 6 s. So a node held all that it had uploaded in the last 6 s, in no account: 44 MB here.
- The commits that a node keeps for its zone, up to an eighth of the memory, were in no account.
- The budget left a quarter of the memory for garbage, but at 256 MiB the program itself takes that.

**Fix.** The timer keeps only what it cancels. Kept commits are charged, and go first when memory is short. The program's 64 MiB come off before the budget and the tails get
their parts, while the limits on one query or write stay as they were. A body's buffer grows no further than its declared length.
Parameters of up to 32 KiB once parsed are never refused for room, or a full node would refuse every tenant's reads. In nine runs the peak was 209 to 237 MiB.
A like load took a node of 192 MiB, the least that starts, to 190 in one run.

**Tests.** `TestOrdinaryRequestsTogetherStayWithinTheMemory` (cmd/pail, large), and `TestABodyIsNotKeptOnceAllItsAttemptsHaveEnded` (internal/store/bucket).

**Cost.** Every node has 48 MiB less for work and caches, and 32 MiB less for tails. A small one closes idle connections sooner.
One that is short of memory has its zone read commits from the bucket again. The metric of memory has two new uses, `program` and `segments`.

**Tried, and failed.** To take off the program's bytes and charge the kept commits, and no more: 288 MiB. With the timer mended too, 240 and 262.
