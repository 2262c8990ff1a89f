# K44: one tenant's flood gets the others' writes refused

Status: open

**Found by** the outside check of the promises, on overloaded cores.

**How it shows.** For 20 s, small nodes acknowledged 37 writes of ordinary tenants and refused about 1,350, as they did the flooder's.
Two causes show in virtual time. Beside a flood of twice what its link carries, an ingester refuses about 275 of a quiet tenant's 600 writes. A starved process refuses a tenant that sends a thirtieth of a flood about 250 times in a minute.

**Cause.** Writes leave in order, and once one has waited for 6 s, all tenants are refused. And a starved process cannot see whose work takes its cores, so it limits every tenant that has an eighth as many requests let in as any other. The more it limits the flooder, the more tenants that is.

**Attempt.** For the link, a tenant with under an eighth of another's bytes under way went first, and was not refused for the age of writes. One ingester then refused none in 59 runs of 60, but three refused up to 18, in 27 runs of 60.
It also puts a large tenant behind any number of small ones, which was not measured. It was not kept.
For the cores, tenants were compared by what they ask, and not by what is let in. That test then passed. But small tenants that are an overload together were no longer limited: beside a flood, ten of them left a queue of 82 s where it had been 17. It was undone.

**Throughput falls (K43).** Twenty real nodes on one core took 240 writes a second once a flood had ebbed, but only 27 to 75 while 1,400 were offered and retried for 30 s. Three of a quiet tenant's five writes in the worst 20 s were refused, which is this bug.
Its requests succeeded again from the flood's end, and were quick 30 s later, within P105's minute. The fall itself misses a target of speed, and has no test. Three changes to the door [were tried for it](../the-door.md#four-times-the-load-on-twenty-nodes-that-share-a-core), and none helped enough: a refusal's cost is mostly HTTP's.

**Late rules (W63)** were seen once, 200 s late, beside [SEC-29](sec-29-reads-keep-merges-waiting.md). Since that was fixed, three real nodes of 256 MiB on one core got 100 heavy queries a second for 130 s, from one tenant and then from eight.
Another tenant's rules were never over 5 s late. No test shows it.

**Test.** internal/ingest: `TestBugOneTenantsFloodGetsNoOthersWriteRefused`. internal/sched: `TestBugAStarvedProcessRefusesNoTenantThatSendsAThirtiethOfAFlood`.

**Meanwhile.** Give tenants a `--rate`, and nodes cores of their own.
