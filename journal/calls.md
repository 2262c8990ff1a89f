# What the signals share: calls, buffers and delivery

## The problem

In profiles of the whole fleet, half of an ingester and two fifths of a query node were outside the signals' code. Calls between nodes took 9 to 10% of either, Go's scheduler 6 to 7%, and the collector 3 and 7%.
Three copies of a segment's bytes were over a quarter of what a query node allocated. And 47 MB a second crossed between zones, which costs $2,400 a month.

| Calls a second in the whole fleet | Before | Now | The least that the design needs |
|---|---|---|---|
| Hand-overs | up to 24,000 | the same | 6,000, if an ingester sent one for each flush |
| Announcements; fetches; settlements | 4,300 each | 4,300 each | 4,300 in all, if a zone's reader pushed the rows with the news |

A byte of a segment was copied seven times between a reader's memory and a tail, not counting the kernel's, and three of those went to new memory.
It is now copied once more, since gRPC may send a message after its call has ended, but only the tail's own copy is new memory. The least is three: into TLS, out of it, and into the tail.

## All changes together

This table and the next paragraph were measured with a transport of our own, which [was then taken out](#a-transport-without-grpc-was-built-and-taken-out). Today's ingesters take about 5% more than it shows, so their gain is about 5%.

The same commit with and without the changes ran side by side on the same five cores, three times, since other work changed the machine's speed by a third between runs.
The load was `--scale 0.02 --zones 3 --ingesters 9 --queriers 9`. The figures are from the system's counts over 30 s. No answer was wrong.

| | Before | After |
|---|---|---|
| Ingesters, millicores | 645, 642, 671 | 581, 586, 607 |
| Query nodes, millicores | 743, 699, 770 | 633, 630, 671 |
| Writes to sockets a second | 4,230, 4,150, 4,160 | 3,060, 3,040, 3,050 |
| MB allocated a second | 191, 180, 184 | 142, 146, 147 |
| Resident MB of ingesters | 783, 775, 770 | 773, 759, 734 |
| Resident MB of query nodes | 2,038, 2,140, 1,983 | **2,143, 2,243, 2,174** |
| MB a second between zones | 0.41, 0.38, 0.40 | 0.25, 0.24, 0.24 |
| Write then read, p99, ms | 293, 271, 287 | 337, 285, 265 |
| Acknowledged to visible, median, ms | 26, 24, 25 | **73, 77, 72** |

With 110 ingesters and 36 query nodes at scale 0.007, one run of each, writes to sockets fell from 9,800 to 7,000 a second and the bytes between zones from 4.9 to 2.2 MB.
Neither build collapsed there, so that says nothing of [a thousand nodes](bugs/fle-1-208-nodes-after-a-fault.md).

## Each change

These are single runs at scale 0.03, sampled with `perf`. Shares under 1% are within its noise, so the counts say more.

**Buffers are used again:** those of hand-overs, of fetches at both ends, and of the segments that a reader keeps. A query node allocates about a fifth less, and an ingester about a quarter.
Each buffer has one owner. A `spare.Loan` owns them for whoever has only rows, and a reader does not put back the buffer of a commit that it is serving.
The first version lent a segment's buffer through the context, which a get's attempts do not inherit. So it did nothing, and only the test that demands a spoilt buffer showed that.
**It costs memory,** about 15 MB on each of these query nodes, since idle buffers count as live.

**A busy flusher settled with its next announcement,** in cfab71eb. With two smaller changes, the query nodes wrote 1,580 times a second in place of 1,870, and the ingesters 2,590 in place of 2,840.
But a write was visible without its token 50 ms later, and at p99 after 200 ms in place of 100. That is within the promise of 10 s, yet two writes in a row to a single node were enough for the next read to miss the second.
A test of imports failed on that. The gain in CPU was within the noise, so **it was taken out.**

**What crosses between zones is compressed,** in messages of up to 1 MiB. Most of it was replies to scans. These are the kB of all replies in 35 s at scale 0.04:

| | Plain | S2 | S2, better | zstd, fastest |
|---|---|---|---|---|
| Metrics | 5,936 | 1,436 | 1,357 | 1,117 |
| Logs | 5,261 | 1,259 | 1,214 | 928 |
| Traces | 1,774 | 1,006 | 975 | 885 |

S2 takes 0.1% of a query node. zstd would save a fifth of what is left, for an encoder's memory on every node. The rules' windows were not full, and full ones may compress less.

**Shortcuts to the flusher may be 4% of the bytes,** from 2%. In the whole fleet most query nodes waited 4 to 5 ms for a snapshot, and a few 10 to 15.
One of those took no clients' queries, and its traffic between zones was just its allowance. That is an inference, and the change has not been measured. It costs $370 a month at most.

**Smaller ones,** none measured alone. A put's body leaves in writes of 256 KiB, where net/http made them 32. A replica weighs each commit once for its load, and not at every heartbeat.
The blocks that a checkpoint has dropped are found in one pass, which had taken 3% of the query nodes in the run with 36.

## A transport without gRPC was built, and taken out

gRPC hands each message to a writing goroutine, copies each that it receives twice, and queues one of any size. In f8165496, a sender encrypts its own message and offers it to the kernel, in pieces of 56 KiB.
A call then made 13 allocations in place of 51. By turns on one core, `BenchmarkCall` took 17 to 18 µs for 100 bytes against 18 to 22, and 42 to 50 for 24 KiB against 58 to 73.
That commit ran side by side with today's, which differs only in the transport, under the first table's load:

| Millicores | gRPC | Our own |
|---|---|---|
| Ingesters | 553, 588, 658 | 522, 564, 630 |
| Query nodes | 648, 632, 804 | 588, 719, 844 |
| Both | 1,201, 1,220, 1,462 | 1,110, 1,283, 1,474 |
| Lines of the package | 1,043 | 1,549 |

The ingesters gained 4 to 6%. The query nodes' figures differ by more than that from one cluster to the next: in the last two pairs, those without gRPC allocated a fifth to a third more, so they had other work.
That also makes their gain in the first table uncertain. By `perf`, the package's share fell from 9.4 to 6.4% of an ingester and from 9.2 to 7.6% of a query node.
So it gains perhaps 3 or 4% of all CPU, where I had expected twice that, and that does not pay for framing, flow control and keepalives of our own. Over half of what was left was TLS and the kernel.

Two things that gRPC does had to be learned again. Without its yield before a write, the ingesters wrote 3,290 times a second in place of 2,840, since one commit ends several hand-overs of each.
And a new goroutine for each call spent 0.8% of an ingester on growing its stack.

## What was not built

These were reckoned from the profiles.

- **Rows that come with the announcement,** in the flusher's zone. At the fleet's size they are large enough to ask for room first, which is the round trip that it would save.
- **A reader that pushes to its zone** would save 2,900 calls a second, or about half a core. But a token read in that zone could not take the shortcut until the push had come.
- **Scans that prefer their own zone** would halve what crosses. But both replicas would then make sheets and cache blocks for every service.
- **A heap that grows by 15% in place of 25** would save about 11 GB of the aged fleet for about 1.5 cores.
- **Rosters as differences.** They seem to be most of the 5 MB a second that the ingesters draw across zones.

What is left is flat. On an ingester the calls take about 9%, the bucket's client 6, Go's scheduler 5, the clients' sockets 5 and HTTP 3.
