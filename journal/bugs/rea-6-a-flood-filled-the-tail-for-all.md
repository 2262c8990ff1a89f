# REA-6: one tenant's flood through an ingest-only node got other tenants' reads refused

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Twelve clients pushed 26 MiB each, through an ingester of 4 GiB to a query node of 512 MiB. Of another tenant's 102 reads, 61 got 503, "no memory for more of the tail".

**Cause.** The flood got 429 only seconds after its rows had come. By then the tail was full and took no more commits, and every read needs all commits.

**Fix** (shard/excerpts.go). A full tail takes an excerpt of each commit: the chunks of the tenants that write little. A scan needs only its own tenant's rows of a commit.
To flushes and to everything else the commit is still missing, and the rest of it is added when there is room. With the same flood, all 112 reads were answered.

**Tests.** `TestAFullTailAnswersTheTenantsThatWriteLittle` (internal/shard).

**Cost.** Excerpts take up to a thirty-second of the tails' memory, within their limit, and 4,096 commits in a shard. Beyond that, reads are refused as before, and so are those of a tenant that
has more in excerpts than it leaves free. A full node goes on fetching commits, of which it keeps little.

**Not taken.** To blame the flood sooner. What it has in flight through a larger ingester can fill the tail by itself.

**Tried against the fix.** A trial build made every tail full for 3 s of each 7, and withheld tenants at random. 196 seeds of the simulation, with all three signals, had no violation. In those and the seeds of an unfinished run,
50,000 commits were added in two parts, 700 of them with rows in both. A build that served withheld tenants too was caught within nine seeds. The tests of live tails, splits, backlogs and damaged records passed in the
trial build. Three cases of a damaged segment got the 503 of a full tail.
