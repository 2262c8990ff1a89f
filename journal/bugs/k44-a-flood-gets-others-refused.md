# K44: one tenant's flood gets the others' writes refused

Status: open

**Found by** the outside check of the promises, on overloaded cores.

**How it shows.** For 20 s, small nodes acknowledged 37 writes of ordinary tenants and refused about 1,350, as they did the flooder's. On such nodes the others' rules also run minutes late, and at four times the load refusing takes half of the CPU.
Two causes show in virtual time. Beside a flood of twice what its link carries, an ingester refuses about 275 of a quiet tenant's 600 writes. A starved process refuses a tenant that sends a thirtieth of a flood about 250 times in a minute.

**Cause.** Writes leave in order, and once one has waited for 6 s, all tenants are refused. And a starved process cannot see whose work takes its cores, so it limits every tenant that has an eighth as many requests let in as any other. The more it limits the flooder, the more tenants that is.

**Attempt.** For the link, a tenant with under an eighth of another's bytes under way went first, and was not refused for the age of writes. One ingester then refused none in 59 runs of 60, but three refused up to 18, in 27 runs of 60.
It also puts a large tenant behind any number of small ones, which was not measured. It was not kept.
For the cores, tenants were compared by what they ask, and not by what is let in. That test then passed. But small tenants that are an overload together were no longer limited: beside a flood, ten of them left a queue of 82 s where it had been 17. It was undone.
Nothing was tried for the late rules, which no test shows, or for the cost of a refusal, which is mostly HTTP's.

**Test.** internal/ingest: `TestBugOneTenantsFloodGetsNoOthersWriteRefused`. internal/sched: `TestBugAStarvedProcessRefusesNoTenantThatSendsAThirtiethOfAFlood`.

**Meanwhile.** Give tenants a `--rate`, and nodes cores of their own.
