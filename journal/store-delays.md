# Copies and surveys follow the store's delays

## Copies

The number of [copies](copies.md) followed the interval alone, so `--flush-interval 20ms` sent every put four times, also to a store that answers in 7 ms. It now follows the median put too. Under about 20 ms there is one, since a hedge starts after 15.
The stand-in's profile `quick` has puts of 7 ms, with a p99 of 20. **Its delays are assumed.** These are runs of 16 s by turns, with that interval, at scale 0.02 in three zones. Each has only about 120 timed reads.

| | abc48587 | Now | Now, on MinIO on the same machine |
|---|---|---|---|
| Write then read, p99, ms | 148, 58, 65 | 63, 64, 52 | 40 |
| The acknowledgement: median; p99 | 30, 30, 27; 104, 57, 42 | 34, 33, 33; 59, 57, 55 | 17; 32 |
| Puts a second | 997, 1,004, 971 | 278, 274, 264 | not counted |

Two of the three miss the target of 60 ms by a little. The soonest hedge was left at 15 ms, which is this profile's 92nd percentile anyway. The default interval stays, since a shorter one costs more requests on any store.

## Surveys

A strong read waited up to 150 ms for the next survey, and that up to 50 ms for the next get of the checkpoint. These are the simulation's figures for 40 strong reads a second on `stalls`, in two runs each.

| Between surveys | Copies of their two gets | p99, ms | Listings; gets a second | Dollars a month |
|---|---|---|---|---|
| 150 ms | 1 | 292, 280 | 8; 23 | 130 |
| 1.5 listings | 1 | 184, 191 | 25; 56 | 380 |
| 0.75 listings | 1 | 161, in one run | 44; 93 | 670 |
| 0.75 listings | 2 | 140, 143 | 44; 170 | 750 |
| **1.33 listings** | **2** | 161, 165 | 28; 108 | 480 |

All but the first also begin gets of the checkpoint half a get apart. A get costs a twelfth of a listing, so copies are the cheaper way. On `quick` the p99 is 36 ms.
The gap is 20 to 150 ms, and six surveys may overlap. When every request takes a second more, the cluster sends 9 listings and 10 gets of the checkpoint a second.

**The checkpoint cannot be read beside the listing.** We gave the model's reader both orders, and a writer that says where its lane ends. With the listing first it holds, in 7.6 million states. With the get first:

1. The reader gets a checkpoint that does not know a new lane, which has an acknowledged write.
2. A later checkpoint lists that lane and closes it, and its registration is swept.
3. The listing lacks the lane, and the read misses the write.

Only a clock could rule that out, so the get stays last.
