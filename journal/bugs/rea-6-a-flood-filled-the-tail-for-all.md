# REA-6: one tenant's flood through an ingest-only node got other tenants' reads refused

Status: fixed

**How it showed.** Twelve clients pushed 26 MiB each, through an ingester of 4 GiB to a query node of 512 MiB. Of another tenant's 102 reads, 61 got 503, "no memory for more of the tail".

**Cause.** The flood got 429 only seconds after its rows had come. By then the tail was full and took no more commits, and every read needs all commits.

**Fix** (shard/excerpts.go). A full tail takes an excerpt of each commit: the chunks of the tenants that write little. A scan needs only its own tenant's rows of a commit.
To flushes and to everything else the commit is still missing, and the rest of it is added when there is room. With the same flood, all 112 reads were answered.

**Tests.** `TestAFullTailAnswersTheTenantsThatWriteLittle` (internal/shard).

**Cost.** Excerpts take up to a thirty-second of the tails' memory, within their limit, and 4,096 commits in a shard. Beyond that, reads are refused as before, and so are those of a tenant that
has more in excerpts than it leaves free. A full node goes on fetching commits, of which it keeps little.

**Not taken.** To blame the flood sooner. What it has in flight through a larger ingester can fill the tail by itself.
