# guards-6: one query across tenants has no bound on its scans

Status: fixed

**Found by** a model that tested the guards against bad requests.

**How it showed.** A query of 490 selectors over 100 tenants took a node of 512 MiB past 900.

**Cause.** Every selector asked every tenant at once, and a read took room only for its shards. The copies of a large request were not charged.

**Fix.** A scan needs a turn before it has a goroutine. A read has turns for its shards and tenants, borrows more while its tenant has some to spare, and otherwise waits for its own.
So no read waits for another once it has begun, which is how an earlier count of scans deadlocked. A query asks 256 tenants and selectors at once at most, and sends a request of over 2 KiB only as it has room for the copies.
The same query is now answered, and the node stays at 101 MiB.

**Test.** internal/query: `TestTheScansOfManySelectorsAndTenantsAreBoundedAndAllMade` and `TestALargeRequestIsSentToAFewTenantsAtATime`.

**Cost.** A query of thousands of scans takes several rounds, so compaction overtakes it more often. So does one with a very long selector.
