# Every timer, limit and budget

This began as the count at 8170ebf0: thirty mechanisms, each added for a bug or a slow case. It stood in the manual, where no operator could use it.
The numbers belong beside their code, and this list is what a redesign should shorten.

## The count of named durations

| Build | In `internal/` | Of those, in `rules` |
|---|---|---|
| 872a33df | 257 | 61 |
| 9c8b5b76, the release of format 4 | 280 | 67 |
| The release of format 5 | 331 | 74 |

The work on format 5 was meant to delete more timers than it added. **It did the opposite: by name, 6 went and 57 came.**
The most came in `store` (10), `rules` (7), `base` (7), `ingest` (6) and `query` (5). Not all are timers: some are limits, such as the longest silence.
The one tick replaced 24 waits, but their periods still have names. None of the 331 is dead: a type checker finds a use of each constant in the product.

The count is of the lines that this finds. It misses a duration that is only a multiple of another.

```
git grep -P '^\s*(const )?\w+ += .*time\.(Nanosecond|Microsecond|Millisecond|Second|Minute|Hour)' -- 'internal/*.go' ':!*_test.go'
```

## The mechanisms

The table has no rows for rules, quotas, signing in, the audit log or backups.
Each row is one mechanism, with all its values. Only the three that are written as flags can be set. They decide what is fast and what is refused, and only the 10 s of a proof decides what an answer must hold.
The sizes of formats and the estimates of what something costs are left out. The limits on one request are in [security.md](../docs/security.md#limits-on-a-node) and on each signal's page.

| Mechanism | Package | Values |
|---|---|---|
| Housekeeping | `round` | [One tick](one-tick.md) comes every **100 ms** until a second after the last work, and otherwise every **second**. It replaced 24 timers, so the periods of chores below are rounded to the nearest tick |
| Time on a core | `sched` | Work offers its core to others every **2 ms**. A read is long after 10 times that, and goes before flushes until 50 times. A core is taken away after 25 times. A node uses one core for each 128 MiB of `--memory` at most, and two at least. Past use has a half-life of 1,000 times |
| Least shares of the cores | `sched` | Fresh work has 1/8, short reads 1/4, keeping up 1/4 and long reads 1/8, or 1/2 while short ones take over their share and no work of keeping up waits. Merges have 1/16, which grows to 1/4 when four of the largest are due, and is 1/4 while a tenant waits for memory |
| The door | `sched` | A request may stand still for **100 ms** and 8 times its CPU, moves the limit by an eighth of a place for each unit of strain, up to 12, and waits **3 s** to be let in. A limit lasts as long without news. A node is starved at 4 times as much waiting as running, beyond 1/16 of the time, unless [its cores are idle](shut-doors.md) for 1/10 of it, and a request then has 600 ms |
| Full replicas | `sched`, `query`, `cluster/placement` | A replica refuses new scans while a short one has a strain of 1, or a long one of 12. A read asks again after **100 ms**, doubling up to 1 s, and takes a newer snapshot after 1 s. A replica is full at 5% of refusals, and its third replica stays down to half of that |
| Capacity | `sched`, `cluster/placement` | It is learned while 90% of the cores are handed out, or half of the timers are late, which are believed only by a node that uses under a third of what they show. It doubles in 10 min otherwise. A node has a full share if two thirds of it would be idle, and is weak at half of a share |
| Memory | `sched` | The budget is 3/4 of **`--memory`**, of which 48 MiB stand for the program itself, and 1/8 is kept for keeping up. One task may hold 1/6 of it, and so may all merges together, but for one that cannot be divided. A query may keep half of that, and is long from 1/32 of it. Queued writes may hold twice what a task may. Caches follow the free memory in 64 steps. Accounts of up to 1/32 of a task's memory always have 1/4 of it between them. Work stops for the collector at 1/32, or 16 MiB, past Go's limit, and what is then still past it is taken from the budget for 5 s. If that leaves less than 1/8 of the limit for garbage, caches and tenants that hold over 1/4 of a task's memory leave the rest free, and half as much after each 5 s without a stop |
| Slowing writers | `cluster`, `sched` | A query node is behind when a commit takes it **750 ms**, and that news lasts as long. Reads are crowded out once they have queued for 200 ms on end. The tenant to blame is found by comparing its last 30 s with 7/8 of its last 30 min |
| Clients | `node`, `api/httpd` | A client has 10 s for its headers, 30 s for its body and 3 min for the reply, and may be idle for 5 min. Shutting down takes 25 s at most. A node that the store denies at start asks again every second |
| Failure detector | `health` | A peer is suspect after **150 ms**, or up to 1 s while all pings are slow, and dead after **3 s**. The detector ticks every 50 ms, and pings at most 4 failed peers in a tick. A peer in doubt is pinged again after a third of the time that it has been so, and within 1 s. Of many dead ones, 2 are pinged in that time, but each within 4 s. A starved node allows 3 s and 9 s in place of 1 s and 3 s, and leaves twice the first between pings
| When to hedge | `hedge`, `cluster` | A call is late at the **92nd percentile** of the last 256, or at 4 medians if that is sooner. The soonest is 15 ms, but 75 ms for a snapshot, 150 ms for a fetch, 350 ms for a forwarded write and 500 ms for a proof. A scan that has run for 8 ms is not hedged, unless it reports a second in which it only waited for the bucket |
| How much to hedge | `hedge`, `cluster` | Each destination may get **a fifth** more calls, plus one a second, and can save up 30. A fetch tries 2 nodes, and a forwarded write 3 in its zone and 3 elsewhere |
| Connections between nodes | `cluster/peer` | Dialling may take 5 s and a handshake 30 s, and they are repeated after 0.1 to 1 s. The caller probes a silent connection after 10 s and waits 5 s, and the other end after 1 min and waits 10 s. One that is unused is closed after 1 min, and one that sends nothing after 2 min. The window is 8 MiB |
| Partitions | `cluster` | A node refuses if it reaches less than **1/32** of the members, judging by a sample of 8, and of 32 if those are all dead |
| Heartbeat | `cluster` | There is one each **second**, and it is late 300 ms after that. A newcomer gets no shards for 2 s, and a scan waits 2.5 s for a replica to be named. A node that answers only pings stays a member for 30 s. Rosters are 50 ms apart, plus 1 ms for each member |
| Slow nodes | `sched`, `cluster/placement` | Lateness is the mean of 32 ticks, without the worst 2, and at least what stolen time adds to 25 ms of work. A node is slow at over **5 ms** and 3 times the median of its roles, and of all nodes with a duty if it has one, until it is at half of that and 30 s have passed. It passes its clients' reads on from 20 ms, or after those 30 s, if a request has 64 KiB at most and its reply 1 MiB. That call is late after 300 ms without a sign. A slow leader stays while 16 lanes are silent. At 100 ms a node counts as starved |
| Taking over | `cluster` | There are 8 standbys, and the nth steps in when the checkpoint has stood still for n times **5 s**. A node that shuts down waits twice that for its successors. The leader reads the stored roster as often, and asks an absent node for its roster twice a second. A request for that may take 5 s and fail twice, and a node's wait to ask again doubles up to 5 times. Nodes that have lost the leader spread their requests over 5 ms for each member. While 16 lanes or more are silent, each standby after the first waits 30 s for every one before it |
| Placement | `cluster/placement` | A shard has 2 owners, and a lost one keeps its place for **3 min**. An owner that has yet to load 1.2 times its share of a signal's bytes, or 2 more than its share of the shards, hands those shards on. Replicas move, 3 at a time to one node, when a node is 1/8 from the mean, or 1/4 within a minute of a change. A shard splits at 1.2 times a node's share of the bytes or 0.4 of its cost, up to 4 a node. From twice that it is cut into up to 16 parts, even during a recovery, unless 1/8 of all shards are loading then. A replica that is half loaded stays where it is. The last 1/8 of the shards to load are raced by their other owners. One that is 150 epochs behind is not waited for. Costs under 0.02 cores, 32 MiB or 256 KiB of recent writes split nothing and weigh less, and those under a 256th of that are ignored |
| Checkpoints | `compact`, `catalog` | One is written every **2 s**, and a lane is fenced after 12 s of silence. Ingesters read about every third. A node reads it at most every 50 ms, for 30 s at most, and checks the slots if it has not for 10 s. An epoch has about 32 commits of a lane, and a checkpoint adds 900 epochs at most. It keeps 32 terms, and puts what passes 4,096 positions in pages, which are read 32 at once. A check of the slots samples 8 listings and 32 records, and passes 16 pages of delete markers. A closed lane is retired after 10 checkpoints. Writes are refused at a backlog of 1,800 epochs |
| Flushes | `ingest`, `cluster/placement` | They come every **`--flush-interval`**, or up to 5 times as often. By default that is 100 ms, and up to 650 ms after 30 flushes of under 128 KiB. A flusher saves up 150 hurried flushes, and earns one each 10 s. A crew has a flusher for each **42 MB/s** or 45% of a link, but for links no more than it has hosts, and changes when it is a fifth off, or less if a large one shrinks. A flusher declines writes at 1.5 segments of backlog, or when its commits are late, and is then passed over for up to 3 s. Senders that wait for it are let go 2 ms apart. A sender tries the crew and 2 spares. While one of those cannot commit, it tries one more each 500 ms, up to 17 with those that are late. The first 2 spares keep lanes open. Any other keeps them for 2 min after it was handed a write, and for 5 s after its own. After a commit has timed out, a lane is ended only if its record is still stuck 1 s after the bucket has answered again |
| Segments | `ingest`, `bucket` | A segment is what its link carries in **200 ms**: 1 MiB at first, and at least 128 KiB. A flusher has 4 on their way. Each put is sent √(400 ms / interval) times, from 1 to 4, and [fewer on a quick store](store-delays.md). In a crew of one, a record gets one more if its segment took 1.2 usual puts, and two at 1.6. A segment has none where its puts get under 25 MB/s of the link, nor a small one on a starved node. Copies that end within 1/20 of each other are staggered, but for one call in 15. The link's speed is that of the last 16 puts of over 32 KiB |
| Late commits | `ingest` | Writes go again after **300 ms**, or 2.5 times the usual time if that is more. A flusher confirms a hand-over a quarter of that time earlier, and at least 100 ms. A starved sender waits 1.5 s for a flusher that answers, stays with the crew and the next two until they fail or are dead, and reaches one further past the unable in 3 s. After 3 lost hand-overs an ingester flushes alone for 3 s. While it is starved, only one that has hung for 3 s and failed is lost. A new ingester holds its writes for up to 3 s until it is listed, or 30 s while it is starved. A write is refused after **15 s**, and new ones once any has waited 6 s. A write of over two segments (the bytes that go up in 400 ms, and at least 2 MiB) is large: it travels apart from the others and beside them, a flusher uploads one at a time, it is not late before its bytes would have gone at 2 MB/s, and its wait refuses only its own tenant. An ingester owes at most 512 KiB of buffered writes. If it still owes any 1 s after SIGTERM, it sets its other uploads aside for them, uploads them beside the registration of a new lane if it has none, and hands them to one more peer every 3 s |
| Delivery | `delivery` | A reader keeps a new commit for 4 s, and an old one for a minute. A new replica that lacks 128 commits waits up to 12 s for each flush, until it lacks fewer, or 4 min if it is 95 s and 4,096 commits behind. Up to 16 query nodes flush such a backlog, after waiting up to 5 intervals for the metrics. Fetching a new commit may take 3 s. After half of that an old one is also read from the bucket, 128 at a time among all query nodes, or one on each. A busy flusher waits up to 200 ms for its next announcement to settle a commit. Token reads may fetch 4% of the bytes straight from another zone, and save up 8 MiB |
| Replicas | `shard`, `cluster` | They are looked over every **second**. An announced commit may take 5 s, and a draining replica lasts 10 s, or 1 s after a split. A node fetches 128 commits at once, within a window of 1 MiB up to 1/8 of the tails' memory, which shrinks when fetches take 100 ms longer than the quickest. Costs are averaged over 1 min, and bytes over 5 epochs, in which the 4 largest commits count only as much as the next. A new replica's reads ramp up over 10 s |
| Tails | `shard`, `metrics` | They may take **half** of what the program's 64 MiB leave of `--memory`. A signal leaves each other one room to double, between 1/16 and 1/3 of that. The [four steps](../spec/design.md#replicas) come at 1/4, 1/2 and 4/5 of its room, and when one replica has 8 times what is free. Metrics are cached for 6 min, and for 70 min if their name was asked for within **24 h**. Two scans at a time, of different tenants, may read the blocks that are yet to be loaded, and a tenant then rests for 3 times as long. A failed load of the hour is tried again after 1 s, doubling up to 1 min |
| Proofs | `query`, `catalog` | A proof is good for **10 s**, renewed every second, and used once it is 500 ms old. A node borrows one at most every 10 ms. It makes one at most every [20 to 150 ms](store-delays.md), or every 40 ms for each lane whose writer is silent, up to 3 s. It makes 6 at once, for 20 s at most, reading 16 lanes at once. After one with 16 silent lanes it avoids making another for 20 s, and makes none while it is starved, unless it leads. The checkpoint's survey reads 96 lanes at once and 64 proposals of each. It waits 150 ms for a lane's writer, and lists a lane after 2 slots. An ingester waits 300 ms for a query node's proof |
| Queries | `query` | A query may take **2 min**, start 8 times and carry 10,000 tokens. It waits 6 s for a proof and 6 s for its shards, or 500 ms for them at consistency `any`. A tenant's reads of several shards may have scans of 48 KiB under way from one node in 1/4 of a task's memory, and always 512 scans or 8 reads. Others wait 3 s for room. A scan's request to the bucket may take 20 s, plus time for its bytes. A query is computing while it has 1/20 of a core, and may lose 1/10 of its time and still get 422. An export has that time for each page, renews its holds of 1 min every 3 s, spares its blocks for 1 h, shows life every 10 s, and may fail for 1 min if it keeps going |
| Flushing tails | `compact`, `shard` | A shard is flushed every **`--compact-interval`**, but not before its oldest rows have waited half of that. A flush has one core, unless memory is short or they have waited 10 s more than one and a half intervals. After 10 s a failed flush or a hole is tried again, and the second replica steps in half an interval after that. A flush takes 1/64 of `--memory` at a time, or 256 MiB if that is less, and may leave out 8 chunks that make it panic |
| Merges | `compact` | They are planned every 3 s, or with each checkpoint of an idle store, and a plan lasts 1 min. Tiers span **16 min**, times 16 for each next one. A merge takes up to 32 blocks and **512 MiB**, and must grow each 1.5 times. Blocks are full at 160 MiB. Before a run has settled, which takes 5 to 75 s, 8 blocks merge if they hold under 8 MiB and grow 4 times. Blocks under 1 MiB need not grow, and 256 expire at once. A digest is built through a cache of 1 MiB. A failed merge rests 1 min, or 1 h after damage. Finished work waits 3 min for the store, and looks for its verdict every 3 s |
| Sweeping | `compact` | A pass starts every **10 s**, takes 5 min at most and lists 100 pages of a folder. The grace is 20 s, or 45 s for blocks and 10 min for probes. That of blocks is at least 22 s more than the age of the oldest scan. After 2 min without garbage, folders are listed every 10 min. A losing copy is reported for 20 s. Rows that arrive expired stay 1 h |
| Sheets | `metrics/tail` | They may take **1/4** of the memory for caches. A family gets them at a credit of 3 askings over its scrapes, and keeps at most 8. One that no scan has used for 6 min is freed. A scan makes 32 at most |
| Cache of blocks | `store/block` | What is read once stays while the next **64 MiB** pass. What is not read again goes after 2 min, or after 16 min if it is under 256 KiB |
| Moving blocks and segments | `store/block`, `store/segment`, the signals | One request reads up to **2 MiB**, and skips over gaps of 256 KiB in a block or 512 KiB in a segment. A block under 512 KiB is read whole. One read makes 64 requests at once. A scan reads 16 row groups at once, within a quarter of a task's memory. Uploads go in parts of 8 MiB, 3 at once, from 24 MiB on (with under 768 MiB of `--memory`, one at a time from 8 MiB on), and aborting one may take 10 s |
| Requests to the bucket | `store/bucket` | A call has 4 attempts under way at most. An attempt hangs after **800 ms** and fails after **30 s**, plus time for its bytes, and a loser may run on for 6 s. Backoff grows from 10 to 800 ms. SlowDown starts it at 80 ms and costs 4 hedges. When over 4 puts have failed for 2 s, every second retry is a put to `probes/knock` whose condition cannot hold, until one is answered. A background call has 20 s, and a deletion 4 attempts |
| Connections to the bucket | `store/bucket` | There are **512** at most, and they close after 15 idle seconds. Segments and blocks may each have 256 reads. Each kind of call has a [window](../docs/bucket.md#slow-and-failed-requests) of 4 to 1,024, and one call in 800 ms is tried again while all hang. Trouble is looked for every 250 ms, and logged after 2 s and then every 5 s. At start, credentials may take 20 s and the first reply 7 s, and the test of conditional puts has 20 rounds of 3 rivals within 30 s. Its record holds for 10 min, and a node waits 4 s for another that is making it. In a directory, a temporary file is removed after 6 h |
