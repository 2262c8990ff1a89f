# Which blocks merge, and when

## The problem

Every shard flushes each 30 seconds, and a flush gives a block of on-time rows and usually a small,
wide one of late rows. With 64 shards for each of three signals that is 7.7 million blocks a week.
The aims pull against each other:

- at most 200,000 live blocks after a week, and few blocks in a one-hour query;
- few rewrites, because a rewrite decodes and encodes every row;
- late rows must not widen the blocks of on-time rows, or every query reads every block;
- a store that gets a few rows an hour must also end with few blocks.

## What was chosen

`compact.Tiers`. A tier has a span of event time (16 minutes, times 16 for each tier) and holds the
blocks that are at most half that wide. So late blocks sit in a higher tier than their on-time
siblings without carrying any mark. Neighbours in a tier form a run of at most 32 blocks and 512 MiB.

- A run merges when it is full, when its time has passed, or when the shard is idle.
- A block takes part only if the merge makes it 1.5 times as large, or 4 times while its run is still
  growing. Blocks under 1 MiB always may. Blocks of 160 MiB never do.
- Eight blocks of like size that hold under 8 MiB merge at once, since that costs almost nothing.
- What is left over from a finished run moves to the next tier.
- No run crosses a multiple of a quarter of the retention, so blocks can expire whole.

## How it was measured

`go test ./internal/compact -v -run Week -week`, and `-run CompareTiers -tiers`. The simulation takes
the fleet's commits through the real `Next`, paging, `Replace`, load and planner, with sizes but no
data. **The sizes are assumptions**: 30 bytes a log line, 50 a span, 1.3 a sample and 10 for each series
in each block; 1% of rows are 3 to 60 minutes late; the busiest shard has three times the quietest's
rows. It writes one checkpoint for each round of flushes, not fifteen, and a merge takes one round.

Twelve hours at scale 1 with 64 shards a signal. "Rewrites" is how often merges rewrite the average row.
"Last hour" is the blocks of one shard that a query of the last hour touches.

| Option | Live blocks | Rewrites: metrics, logs, traces | Last hour: mean, most | Rewrites at scale 0.1, 16 shards |
|---|---|---|---|---|
| **Chosen** | 14,934 | 1.89, 1.00, 1.02 | 29, 54 | 1.89, 1.06, 1.82 |
| 4 inputs | 32,108 | 3.85, 2.02, 2.93 | 30, 44 | 4.21, 3.06, 4.01 |
| 8 inputs | 30,088 | 2.71, 1.35, 1.92 | 34, 48 | 3.29, 1.96, 2.56 |
| 16 inputs | 15,243 | 2.22, 1.01, 1.49 | 21, 37 | 2.73, 1.64, 2.04 |
| Small blocks wait like the rest | 18,496 | 1.95, 1.00, 1.02 | 37, 67 | 2.35, 1.05, 1.85 |
| Small means 32 MiB | 13,943 | 1.89, 1.01, 1.03 | 28, 48 | 1.98, 1.06, 2.22 |
| Full at 96 MiB | 15,767 | 1.46, 1.00, 0.99 | 30, 53 | 1.89, 0.99, 1.23 |
| Full at 256 MiB | 14,443 | 1.89, 1.00, 1.26 | 28, 54 | 1.89, 1.34, 1.90 |
| Sizes only (a first span of a week) | 11,834 | 2.00, 1.00, 1.15 | 21, 37 | 2.75, 1.21, 1.82 |

Sixteen inputs is the real rival: a third fewer blocks in the last hour, for 55% more rewriting of logs
at scale 0.1. Cores are a standing cost and a block's footer is cached, so 32 won. If one-hour queries
turn out to be bound by the number of blocks, change that first. The rows for 4 and 8 inputs show this
planner with a small limit, not the best planner there could be for one: its runs are then too short
to hold enough blocks of like size.

"Full at 96 MiB" saves rewrites and is close; 160 keeps more room under the limit on blocks should
rows be larger than assumed.

Sizes only did better than expected: with rows at most an hour late it touches fewer recent blocks,
because late blocks are absorbed. It lost because nothing then bounds a block's width but the client's
lateness. With tiers, `TestStrayRowsDoNotWidenTheRest` keeps on-time blocks under 20 minutes beside
rows that are six hours late, fifty years late or a year early. That holds for a busy shard; a quiet
shard's on-time blocks do meet late ones in the second tier.

Large blocks of metrics have since come to [merge early](warming.md), which these figures do not include.

## The week, at scale 1

| | Measured | Aim |
|---|---|---|
| Live blocks | 109,093 | 200,000 |
| Rewrites of a row | metrics 1.99, logs 1.02, traces 1.06 | |
| Bytes written to blocks for each byte flushed | 1.87 | |
| One shard's blocks in the last hour | mean 29, most 56 | |
| One shard's blocks in an hour 3.5 days ago | 5.3, which hold 2.2 hours of rows | |
| Planning an hour of one shard, from a checkpoint not seen before | 0.94 ms | 5 ms |
| The same for all 64 shards in one call | 12.9 ms | |
| Planning every shard's merges | 3.3 ms | |
| Cold catalog load on `stalls`, in virtual time, 100 seeds | median 139 ms, worst 237 ms | 10 s |
| CPU time to add to that for decoding | 15 ms | |
| The checkpoint | 28 kB and 18 pages; pages are written at 3.9 kB/s | |

Each owner plans for its own shards, and sorts their blocks once for each checkpoint, so no query
pays the 12.9 ms. Thirty days at this rate would be about 450,000 blocks; that was not run.

## Retention

A block's tenants are a 64-bit filter, so any block may hold a tenant without a rule of its own. A block
goes unread once its newest row is older than the longest rule that may apply. For each shorter rule it
is rewritten once, and the catalog notes when, so that a tenant that merely shares a bit costs one
rewrite and not one for each plan. Ordinary merges drop nothing: they would have to spare new arrivals
block by block, and a change of retention would get them rejected.

## What went wrong

- Capping a run's length at a quarter of the retention did not cap a block's width. The output joined
  the next run, and the next: with two days' retention, an old hour lay in a block of 19 hours. Runs now
  end at fixed multiples, and that became 12.
- Small blocks first merged early only if the whole balanced part of their run was cheap, so a few
  middling blocks made them all wait. The week's worst hour had 64 blocks; it now has 56.
- The note of when retention was applied meant nothing once the rules changed. The retention now
  records when it did.
- A block with one row a century ahead would have been rewritten every quarter of the shortest retention
  until its other rows expired. Each rewrite now waits for the block to be a quarter older.

## A retry that stays stored twice

A flush divides its rows by their distance from its median time. A write whose rows span years is therefore cut at one place, and its retry, in
another flush, at another. Blocks that end in different quarters of the retention never merge, so both copies stay until they expire. Queries count them once.
A test that expected them to merge failed three times in four, which is how we found it.

## Flushes and merges in full, as of 8170ebf0

A **block** holds one signal's rows for some keys. Each shard has a **watermark**, the last epoch that
is wholly in blocks. Every 30 s, at a moment that is evenly apart from those of the other shards, one of its replicas **flushes** it: it writes the finished epochs out of memory, with late
rows in blocks of their own, and proposes, in a record on a lane of its own, to move the watermark
and add those blocks. The other replica does so at once if the first is dead, and 25 s later if it is only late, unless its own flushes are waiting for cores. It also makes the merges, once some have been due for 3 minutes and none was made. Merges then grow blocks in
tiers, to at most 512 MiB, in steps if memory is short, and apply retention. A merge of logs or spans
[copies the row groups that are full](copying-merges.md), and rewrites only the rest. Now and then a large block of spans also takes on a
**digest**, one index of the trace ids in 32 older blocks. It only saves requests: a block that no
digest names is asked directly.

Tenants share a row group only up to 32 KiB, so a query decodes little of its neighbours' rows. Each row group of metrics or spans, and each section of
the index of logs, has a **sieve**: a Bloom filter of its labels or tags. A scan [skips what lacks a value that it requires](aged-store.md). What has no sieve is read.

A block ends when its footer, its indexes or its writer's memory reach a bound, so one flush or merge may write many.
Each is opened with its signal's own reader before it is proposed. That also **weighs** it: the catalog keeps the memory that
merging it takes and the bytes that it decodes to, and merges are planned by those. A block that a merge ended at a bound
is full, and merges no more. A merge has no deadline, only its requests do. [The journal](bounded-blocks.md) says why.

The next checkpoint takes a proposal whole or not at all: a flush only if it starts at the watermark,
a merge only if its inputs are all live and it covers them whole, an expiry only by the bucket's own
clock. Owners trim a tail only after that. So compactors may race and die freely, and the loser has
only wasted its work. A backlog is worked off oldest first. What does not fit in the tail is read from the bucket
and flushed a part at a time. While no checkpoint is written no epoch finishes, so writes go on into the bucket, and reads stop when the tails are full. A full tail still takes the rows of the tenants that write little, up to 1/32 of the tails' memory, so theirs stop last. Once a shard is about an hour behind, writes to its keys get 503.
