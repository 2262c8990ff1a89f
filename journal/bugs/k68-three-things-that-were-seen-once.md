# K68: a node passed its memory, searches got 503 for 422, and ingesters stayed down, once each

Status: unexplained

**Found by** a model that read the journal against the promises. Each was tried again on real processes, on two cores, and none came back. That is one run each, and no proof that they are gone.

| Seen once | Tried again | Result |
|---|---|---|
| A node of 256 MiB [reached 274](../scheduler.md) on 22 crowded cores while its store was down | The same size, told of 22 cores, with the store paused and eight tenants sending 60 large writes a second for 40 s | 201 MiB at most |
| 13 searches [got 503](rea-5-replies-were-charged-too-late.md) in place of 422 | Six rounds of 16 searches for 100 MB, through an ingester of 1 GiB | All 96 got 422 |
| Ingesters [stayed down](../the-door.md) for 85 s after an overload | 20 nodes on one core got 700 writes a second for 30 s, from clients that hung up after 1 s and tried again | Another tenant was served as usual 20 s after that, while the last retries were still coming |

The first two of those nodes were not crowded as they had been. The journal guesses at causes for the first and the last, and both have been mended.
