# A crew in place of turns

## The problem

With [turns](flushers.md), one ingester chose each flusher, and that called every sender for its queue. A turn waited for its slowest sender, late rows were handed on a second time, and a sender that missed its cues flushed alone.
Even with [slow nodes](slow-nodes.md) ranked last, `--uneven` gave 493 ms. The whole fleet on 84 machines had a p99 of 1,370 ms when its load was raised in steps.
Started cold at full load it collapsed, with 262 lanes, 4,400 suspicions and 130,000 writes sent again.

## The design

The leader names a zone's flushers, each flushes by the wall clock, and a write goes at once to the one that is next. That had once lost on paper, for three reasons, and each now has an answer.

| Objection | Answer |
|---|---|
| Nodes would not agree on how many flush | The leader adds up what their heartbeats say, and puts the crew in the roster |
| A flusher cannot hold senders back | It declines. The sender then passes it over, and keeps an empty call open until it has room |
| A call for every write | It is so, until a sender's timers are late and its commits slow. Then it gathers writes for up to 100 ms |

Members are on different hosts where there are any, since the ingesters of one host share its link. A flusher that is suspect keeps its senders for as long as it answers them.

## Crew and turns

These are p99s of write-then-read, in ms. The first rows are runs of 30 or 40 s at scale 0.04, on twelve cores of a machine whose other cores were overloaded to a varying degree. They were not made by turns,
and the crew's are of several builds, in order, so small differences say nothing. No answer was wrong, and nothing was given up. Turns are in the history until f652900e.

| | Turns | Crew | Puts a second: turns; crew |
|---|---|---|---|
| Quiet, 21 + 6 nodes | 273 | 344, 265 | 131; 129, 132 |
| A flusher or reader killed every 10 s | not run | 276 | 136 |
| `--uneven` | 493 | 380, 365, 367 | 139; 144 to 147 |
| and two slow query nodes | 505 | 589, 367 | 132; 135, 147 |
| Saturated: `--uneven` at scale 0.08 on the same cores | 3,118 | 20,439, 2,020 | 76; 144, 92 |
| `narrow` | 558 | 956, 658, 648, 852, 595 | 289; 379 in the last |
| `together` | 324 | 321 | 130; 129 |
| A rolling restart | 301 | 290 | 156; 152 |
| Scale 1 on 84 machines, raised in steps | 1,369 | 518, with 9 flushers and 30 lanes | |

Large writes were compared only by the tests in `ingest`, which both pass. The crew is kept. It loses on `narrow`, where turns always found an idle link, and the crew makes a third more puts.

## What failed

- **Saturation, at first.** The 20 s came from a build that made a call for every write at any load, spilled to more flushers whenever four commits were under way, and hardly refused on starved nodes. Those and the rule on suspects were changed together, so their shares are not known.
- **The link's speed was guessed twice too high,** since puts that overlapped for a moment counted as sharing it throughout. The crew was too small: 956 ms on `narrow`. Sharers are now averaged over time, and a member fills 45% of its link in place of 55%, which gave 658.
- **Copies of small segments.** Each seemed free by itself, and together they filled a narrow link. A crew on such links now sends one: 852 ms became 595, and 450 puts a second 379.
- **Declining only at one and a half segments of backlog.** In virtual time, narrow links then had a p99 of 250 or of 420 to 580 ms, by chance. Declining at an interval's worth gives 250 every time. On real processes it gained nothing that showed.
- **No hedges on a starved node.** A flusher that shares its cores can count as starved, and each stalled put then holds up its zone. It now hedges a commit's puts. The 589 ms became 367, in one run each, and the first also had a late generator.

## A trickle

Twenty small writes a second made ten flushes a second, of four puts each. By default a small flush now uses up 650 ms, less as it nears 128 KiB, and 30 can be saved up. So a lone write or a short burst does not wait for it. A flush that has waited has no copies.
On one node on `stalls`, with ten log lines a write, the bill fell from $483 to $80 a month, and the acknowledgement's p99 rose from 269 to 851 ms.
A client that sends one small write after another gets only about 1.5 a second once the 30 are used, and three zones that each get a trickle cost about $170. Neither was measured.

## A cold start at full load

With the crew, all writes of the whole fleet went through a cold start, but reads did not. One service with a tenth of all series began in one shard. Its two owners fell behind, and kept all the parts when it was split,
since no shard moves while any is not served. Now an owner that has yet to load well over its share of a signal's shards gives most of them to nodes that have nothing to load. So far only a test of the placement shows that.
Those owners also spent 16% of their time warming caches while they were behind, which is as it was.

## Three minutes, by turns

`--uneven` for 180 s on an idle machine, whose CPUs waited under 7 s for their host in each run:

| | dd706509, with turns and no fitness | 894e8c1f |
|---|---|---|
| Write then read, p99, ms | given up, 1,264, 1,067 | given up, 382, given up |
| Operations given up | 10,424, 0, 0 | 6,498, 0, 43,315 |
| Cores | 6.4, 6.3, 5.9 | 7.6, 5.1, 7.4 |

So the short runs above flatter the crew. One more run, of 3174c522 on the machine of those, gave 322 ms on 4.3 cores. No timeline of the failed runs was kept.
The fit ingesters share three cores, of which they need about two. We guess that slower cores take them past saturation, and that they do not come back from it.

## The rules in full, as of 8170ebf0

**Who flushes.** The leader names each zone's **crew** in the roster: the fit ingesters with the lowest ids, one for each 42 MB a second that the zone takes in, and more if their links are narrow.
Each flushes once in `--flush-interval`, evenly apart by the wall clock, and a write goes to the one that is next. So requests to the bucket follow the interval and the bytes, not the number of ingesters.
A crew of one needs no beat, and flushes at once after a quiet time. By default it flushes less often while it gets only a trickle.
While every query node of another zone is silent, and not yet dead, it **hurries**: it flushes five times as often, with more copies. The clients that come over from that zone have waited already.

A flusher that is behind, stuck or without a lane declines a write, and says when it has room again. Meanwhile the sender goes on to the rest of the crew, and then to the zone's other ingesters, the **spares**.
If it can reach none, it flushes by itself.

**When the bucket stalls.** At the default interval each put is sent twice at once, unless the node's link is the limit, and the first to succeed counts. A put that is late is sent again.
If a whole commit is late, or its flusher dies, its writes go again through another flusher or a spare lane. That is just like a client's retry, and [counts once](../docs/architecture.md#counting-once).
Writes wait in bounded buffers, and a tenant that has filled its part gets 503.
[That was traced later](saturation.md).

## How far a sender reaches in an outage

Each flusher that a write was late at had added one to the sender's reach, beyond its bound. So 22 to 26 of 30 ingesters tried to open lanes, and the test of that, which allows 24, failed about once in 25 runs. Those now count toward the bound, and it was 20 in each of 24 runs.
