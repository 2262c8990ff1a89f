# A live tail follows commits

A line may arrive however late, so a tail that went by the lines' times would miss some. This is how it goes by commits instead, as of 8170ebf0.
[The manual](../docs/logs.md#live-tail) has what a client sees.

## The cursor

A [live tail](../docs/logs.md#live-tail) reads by commit. Its **cursor** is the snapshot that it has come to, and each poll scans only the commits after that.
A replica takes those from its tail or, if they are flushed, from its blocks, which list the commit and the epoch of each group.
The checkpoint forgets which commits a flushed epoch had, so a cursor that is far behind moves by epochs until it reaches those that are not flushed.
A poll whose cursor has commits that its node has not heard of is made as a `strong` read, so that their retries are known.
A checkpoint that is put back numbers its epochs a second time, so a cursor names the checkpoint that counted them. It also names its store, since [a restored one](backup.md) has the same lanes and epochs up to a point. An anchor in the cursor once stood in for that: see [TAI-9](bugs/tai-9-a-cursor-from-before-a-restore.md).
that has lines in a block, and how far the lane that wrote that block had come. A store that has those records has the same epochs up to there, and the cursor keeps no later one.

## Where a group came from

For each group a block lists the commits that brought its copies, with their epochs. A [live tail](../docs/logs.md#live-tail) sends a group when
its cursor first holds one of them. Flushes and merges join the lists of the copies that they drop, and keep the first commit of each lane, for the first 4,096 lanes.
A cursor could hold a later one alone only if all those lanes had an unflushed copy at the same time.

If a dropped copy had fewer rows than the one that is kept, its commits say how many they lacked, and a lane's later commit stays if it lacked fewer.
That is how a tail knows that deleted lines have come back: see [fifth-3](bugs/fifth-3-a-tail-skips-lines-that-are-back.md).

The lists are not a column. They lie beside the row groups, and the footer's key `pail.logs.origins` says where, and which epochs each row group spans.
The catalog has that span for each block. So a tail that catches up opens only the blocks that may have something new, and no query reads the lists.

## Pace and memory

The tail sends at its client's pace. After each 256 KiB it pings and waits for the pong, so it sends that much in a round trip at most. A client that takes over 30 s for so much is dropped.
A slow client is also closed, with status 1013, if queries, writes or other tenants wait for memory during 30 s of sending it one step.
A tenant's tails have a [share of the memory](../spec/design.md#sharing-cores-and-memory) apart from its queries. If slow ones fill it, its other tails on that node wait for them.

A tail can catch up from anywhere within the retention, since [blocks say which commits brought their lines](#the-cursor).
It does so in steps, each no larger than a query, and a retried write is sent once however late the retry is.
On one node, four of a tenant's tails at a time take their first step, or one that follows a step of over half a second. One that resumes gets 429 if its turn has not come in 30 s, and one that is open keeps its place.

## When it cannot go on

Two kinds of line are stored without their commit: those that a build before b2bf69e flushed, and those of a damaged segment that is restored only after an upgrade or a rebuilt catalog. A tail that is behind
when such lines are flushed cannot tell them from old ones. It closes with status 1008 and says that it cannot go on without a gap. That is a [known issue](bugs/tai-8-a-tail-closes-at-rows-without-an-origin.md). The lines are stored, and a query finds them.
It closes in the same way if an older checkpoint has been put back so soon that no node could notice, or the whole bucket has been restored to a time before its cursor.
However long after the restore it resumes, it either closes or sends every line that it lacks. A cursor from a build before b2bf69e gets the same error.
