# Merges that copy

## The problem

In twenty seconds of [an aged run at scale 0.1](aged-store-costs.md#at-scale-01), merges were 30% of the query nodes' time, and three quarters of that was spans.
A merge decoded every row, and compressed it again. With twelve cores for all query nodes, and eight once a zone is lost, that is too much.

**That profile was a burst.** It had twelve times as much merging of spans as flushing, where over a whole round the ratio is 1.3 for each time that a span is
merged. So merges of logs and spans should average 0.6 to 0.9 cores at that scale, not 3. They are still worth halving, and the bursts are what a rule meets.

## How it was measured

One shard of six at scale 0.1, for 16 flushes of 30 s: 3.2 million spans, and 12 million lines from a fleet a sixth the size. One write in a hundred
was sent again a second later. Blocks went through the real sink, client and cache, to a directory. Times are CPU for each row. The machine was crowded and the same
code varied by a quarter, so old (9094751) and new ran by turns on one core, three times. Answers were the same in every run.

## Spans

| | Flush, ns | Merge, ns | Bytes a span | GETs: by id, search |
|---|---|---|---|---|
| Rewrite every row | 3,580, 3,820, 3,600 | 4,700, 5,720, 4,640 | 46.9 | 0.69, 4.4 |
| Copy what a flush wrote at zstd's fastest level (c646c23), one run | 3,730 | 1,170 | 50.2 | 0.81, 5.0 |
| The same, with a merge's larger row groups, one run | 3,820 | 870 | 49.3 | 0.75, 4.1 |
| **Compress tightly at the flush, then copy** (245a504) | 5,300, 5,360, 5,170 | 1,330, 890, 1,030 | 47.0 | 0.70, 3.9 |

The queries ran on the merged block, with a cache of 64 MiB. A trace by id took 8.5 to 9.5 ms of CPU before and 7.5 to 9.4 after, and a search 46 to 54 and 37 to 46.

**A merge costs a fifth of what it did, and a flush 45% more.** Together that is 6,400 ns where it was 8,700, or 7,400 for 13,700 if a span is merged twice, as
[most are in smaller shards](merge-tiers.md). The third row is cheaper still, by 0.06 cores at scale 0.1. It lost because it misses the target of a tenth of the OTLP, 47.5 bytes,
and its bytes are kept for weeks. From one pair of runs I first took the tight level to cost 12%. Runs by turns corrected that.

A copy is not only bytes. The block's indexes are made again from five narrow columns. Two columns hold numbers that each block gives out, the places of origins and the
numbers of attributes' columns, and those two are encoded again. So the resources of 16 flushes are stored once, which is the byte a span that a merge still saves, and readers needed no change.
The other way, a directory and a numbering for each flush inside the block, would have made each lookup fetch a directory of its own. I did not build it.

Only a row group that one tenant has half filled is copied. The rest are joined in order as before, so a quiet shard, or a quiet tenant among busy ones, gets the blocks that it always got.

### What copying gives up

Rows are in order of a hash within a minute, so the few repeats at the edge of two flushes lie in nearly every row group of that minute. Rewriting those would be rewriting everything.
So they stay: 992 spans of 3.2 million here. Queries always counted them once. SQL must, too, and whatever counts spans in future cannot assume that a merged block has no repeats. Its manifest says which row groups may.

A client that sends a whole flush again must not double the block. A merge compares a sixteenth of each input's index of traces, and if over a quarter are repeats it rewrites.
That missed a few huge traces that were sent again among hundreds of small ones: their block had 170 MB, where 91 MB would do. Weighing the traces by their bytes gave 125 MB,
probably because they came in several merges, each under the quarter. So a row group with fewer than 64 traces is never copied.

## Logs

| | Merge, ns | Bytes a line | The merge's GETs |
|---|---|---|---|
| Rewrite every row | 3,270, 2,970, 3,110 | 39.48 | 368 |
| **Copy the row groups that one stream fills** (84ce190) | 1,500, 1,280, 1,580 | 39.53 | 703 |

Quiet services must still be rewritten, or a search of one would read a row group from every flush. Copying the busy ones halves the cost.
The GETs double because each input is read by two cursors. At scale 0.1 that is four more a second.

[Earlier](log-blocks.md#not-done) we meant to copy only row groups that overlap nothing, and found that late rows leave almost none. So copied row groups are now exempt from the order.
Unlike a span, a group has an id, in a small column. The merge remembers the ids that it has copied for the stream in hand, and rewrites a row group that repeats one. So a block of logs still holds each group once.
The ids are bounded like any index: row groups of tiny groups are not copied, and a block ends when they reach 32 MiB.

An hour of searches gave the same answers on copied blocks as on rewritten ones, for 6.7 GETs each against 6.5, and the same CPU.

## Several cores for a flush

A writer fills the next row group while another goroutine encodes the last. On four cores three flushes of logs took 5.5, 5.2 and 5.2 s where they had taken 6.6, 6.8 and 7.1, for 8% more CPU.
That is less than I expected from two halves of equal cost, and I have not found out why. My first version encoded two at once. It passed every ordinary test, and held up to twice the allowed memory on the longest lines.
Now one is encoded at a time, and none is filled beside a row group that ends with a huge row.

Merges themselves run one for each core, as memory allows. Their least share of the cores grows from a sixteenth to a quarter as up to 2 GiB fall due.

## Not tried

- Merging less often. Each block costs a search a request or two, which is what [had to fall](aged-store-costs.md#searches-of-logs).
- Merging column by column, without making rows. It would keep order and drop every repeat, but compression is a third of the old cost and would stay.

## Merges of huge spans on a small node

With spans of 4 MB, a node of 512 MiB peaked at 505 to 541 MiB. Three merges ran at once. Each had reserved 64 MiB, the most that a task can, and held about 110 MB with its encoder.
Allowing two gave 438, 439 and 531 MiB. All merges together now hold what one task may, and four runs peaked at 423 to 431 MiB.
