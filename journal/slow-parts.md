# When a part of the store is slow

## The problem

On [the whole fleet](where-the-time-goes.md), one of the stand-in's 24 servers lost half of its CPU while all query nodes were replaced. It soon had 14,000 connections, and no tail loaded for 25 s.

Two tests repeat that in virtual time, with the usual 1% of stalls. A 24th of the keys share a queue, in which a request that is given up keeps its place.
One has only the bucket's client. The other replaces 18 whole query nodes in three zones, whose tails need about 250 gets from that part.

**It was a collapse, not a delay.** A part that could serve half as many gets again as it was asked for, and began 3 s behind, never caught up. It got 24 requests for each call.
A call that hung was sent again every 0.8 s whenever a later call had been answered, since that seemed to show that its attempt was lost. So the longer the queue was, the faster it grew.

## What it is now

**An extra attempt is wasted unless its own call ends promptly,** and each window of gets may waste eight. Stalls waste none, since their hedges help. Every 200 prompt answers forgive one.

- Beyond four, a call gets only its first hedge. Beyond eight it gets none, for as long as any call hangs.
- Calls that hang then take turns to probe, about one in the time that the queue takes. A probe that is answered promptly releases two more, so lost attempts are still replaced quickly.
- That queue's length counts as the store's, so a node waits for its zone's reader in place of reading past it. It also stays a reader itself.
- Answers from that queue do not count towards the time after which a get is late.

## What each step gained

Each cell is the seconds until every shard was served, and the gets that the part received. A run ends after 60 s.

| The part serves, each second | 80 | 40 | 20 or 25 |
|---|---|---|---|
| Before | over 60; 19,475 | over 60; 27,631 | over 60; 23,994 |
| At most twelve wasted attempts | 27; 2,100 | over 60; 3,069 | over 60; 3,116 |
| The same, and no node ever reads past a late reader | | 36; 1,410 | over 60; 2,202 |
| The same, and none passes over itself or gives up as a reader | | 27; 1,030 | over 60; 1,800 |
| Eight, and the readers have as long as the queue | 11; 766 | 22; 840 | over 60; 1,410 |
| The floor, if each object were read only as often as from a quick store | 3; 250 | 6; 250 | 13; 250 |

In three runs of each, two of them side by side, the old build never served within 60 s, and sent 19,475 to 29,688 gets. The new one took 10 to 15 s and 22 to 25 s, with 798 to 923.

With the client alone, 960 gets a second, and a part that serves 60 a second:

| Nodes | Requests for 2,400 calls, before | Now | The part's p99, now | The others' p99.9, before and now |
|---|---|---|---|---|
| 1 | 61,125 | 3,466 | 3.3 s | 117 s, 4.4 s |
| 12 | 55,846 | 3,449 | 4.4 s | 122 ms, 4.3 s |
| 48 | 56,628 | 3,511 | 9.3 s | 121 ms, 4.7 s |

Before, over half of the part's calls ran into their limit of 20 s. With no slow part, the others' p99 and p99.9 are the same to the millisecond: 93 and 125 to 129 ms.

**That last column is the price.** While a part is slow, many stalls of other keys get no hedge, since nothing says which part a key is in. A first hedge for every call would double the part's load.

## What went wrong on the way

- **Counting a wait from the attempt's start.** After an outage every old attempt looked as if it had queued for 30 s, so the probes would have stopped. Time in which the store answered nothing no longer counts. This was found by reading.
- **Forgiving only by answers.** After a burst, nodes that read four times a second went without hedges for minutes, and their p99.7 was 826 ms. With first hedges back as soon as no call hangs, it was 183.
- **That was not enough after a larger burst,** where it stayed at 817 ms. The part's answers had come last, and had taught each node that a get is late after 15 s. Without those answers, both cases have 109 ms.
- **Puts had the same bound, and keys that hung were taken for a queue.** After 38 s without `commits/`, a drain did not notice the store's return within 5 s, and lost a buffered write. A test of the ingester showed it.
  Puts now have no such bound. For gets, probes were then kept at most 3.2 s apart, but 48 nodes sent the part 4,153 requests. So they are further apart only while the queue is seen to answer, which gave 3,590. The tables are from before this step.
- **The bound slowed the resends after an outage,** and a key that hung still passed for a long queue: [waste-1](bugs/waste-1-lost-gets-were-sent-again-one-at-a-time.md).

## What is left

- The part still gets three times what it must. Most of that is each node's first eight, for records and again for segments, since nodes do not share what they learn.
- Calls give up after 20 s and begin again. So a part whose queue is longer than that, like the one that serves 20 a second, still does not catch up within a minute.
- Hedges of a call that ends within 0.8 s are never counted. So a part with little to spare stays about that far behind.
- Puts and listings can still multiply on a slow part. Nothing here has run on the fleet, or with a slow part on real processes.
