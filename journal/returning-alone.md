# A query node that returns alone

## The problem

The main job ran at scale 0.1 for 330 s, with a node killed every 10 s, three times by turns on an idle machine:

| | 9c8b5b76 | cb5d59af |
|---|---|---|
| Write then read, p99, ms | 265, 269, 263 | 265, 289, 264 |
| Its worst 10 s | 299, 301, 298 | **1,559, 2,346, 584** |
| Visible without a token, p99 | 143, 121, 118 | 218, 212, 194, with [settlements that waited](calls.md) |
| A strong rule: median; p99 | 127 to 156; 321 to 344 | 83 to 113; 239 to 372 |
| A search of logs, median | 72 to 77 | 21 to 23 |
| A search of traces, p99 | 362, 347, 311 | 371, 2,725, 397 |
| Cores: ingesters; query nodes | 3.0 to 3.1; 3.8 to 4.1 | 2.7 to 2.8; 3.3 to 3.5 |
| Memory, GB | 10.8, 10.6, 10.2 | 12.5, 11.4, 11.7 |

No answer was wrong, and nothing was given up. The memory is probably [the new blocks of logs](blocks-at-hand.md) that query nodes now keep.

## The cause

I first suspected the new crews and copies. But the slow windows were the reads', and abc48587 had one too.
Since [the order of recovery](no-backlog.md), a new query node took one second replica of each signal at a time, and each waited for a flush. It was ready after up to 17 s.
If the next query node died by then, some shards lost their last replica, and were loaded from the bucket. The earlier comparison had looked only at the p99 of the whole run.

## The change

That pace is there to spare the survivors when a third of the nodes return. So it now holds only while another node is loading too.
These ran side by side, once, at scale 0.06 for 200 s, with a query node killed every 10 s and an ingester in between:

| | Before | After |
|---|---|---|
| Returns that took over 10 s, of 20 | 6 | 2, the first two |
| Write then read, p99, ms | 293 | 268 |
| Its three worst 10 s | 1,476, 1,432, 827 | 405, 330, 299 |

The first comparison was then repeated with f4f5b9a1, three times side by side on 16 cores each. The one with 36f832a was by turns, at scale 0.05 for 300 s, without kills or zones. No answer was wrong in either.

| | 9c8b5b76 | f4f5b9a1 | 36f832a | f13a6130 |
|---|---|---|---|---|
| Write then read, the worst 10 s, ms | 318, 326, 292 | 308, 298, 301 | 642, 688, 661 | 311, 316, 319 |
| Visible without a token, p99 | 103, 109, 118 | 111, 114, 115 | 497, 595, 515 | 30, 33, 32 |
| A search of traces, p99 | 342, 293, 299 | **418, 327, 422** | 202, 165, 133 | **337, 354, 332** |
| A strong rule, p99 | | | 435, 420, 414 | 149, 164, 150 |
| A search of logs, median | | | 7.8, 6.4, 7.5 | **14.5, 12.9, 15.9** |

[A later look](searches-of-traces.md) at the searches of traces found no cause of the difference.
