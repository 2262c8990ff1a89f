# Many nodes: what grew with nodes times nodes

## The problem

Pail had run with 26 processes. Scale 1 has 260. Started together on one machine, 260 never became
ready: after 90 s, 56 were still waiting, and the stand-in had run out of its 20,000 file descriptors.

## How it was measured

**Processes.** All on loopback with `GOMAXPROCS=1`, on `stalls` from the first request, sharing 12
cores with the stand-in and the generator. Other work took up to four of those cores. So a busy node
got a fraction of a core, and the latencies here say little of real machines. Starving is good for
finding what feeds on itself, though. Each figure is one run.

**The simulation** has no processor to run short of, so it counts what the design itself asks for:
`go test ./lab/sim -run Crowd -crowd 260 -v`. It runs on `s3`. The tests' limits are for
their default of 78 nodes, at which all three fail on the old code.

## Counts, in the simulation

| | 200 + 60, a448663 | 200 + 60, 559b5be | 769 + 231, 559b5be |
|---|---|---|---|
| Until all are ready | 4.8 s | 1.8 s | 2.1 s |
| GETs until then | 147,000 | 3,400 | 11,400 |
| GETs in the next 10 s | 72,000 | 900 | 3,100 |
| Idle: messages a second | 12,600 | 6,800 | 32,000 |
| Idle: GETs a second | 100 | 96 | 310 |
| GETs until a dead author is replaced | 22,300 | 1,800 | 4,300 |
| GETs in the 10 s after 60% of ingesters die | 239,000 | 5,900 | 7,900 |

Another start of the 1,000 took 47,000 GETs in its first 7 s. PUTs at start are 11 a node, as before.

## Processes, after

These were built with all the changes below.

| | 200 + 60 | 970 + 30 |
|---|---|---|
| Until the last is ready | 5.7 s | 15.5 s |
| GETs and PUTs until then | 6,800 and 2,800 | 29,900 and 11,100 |
| Connections, idle | 12,900 | 33,500 |
| Idle cores: ingesters, query nodes | 0.6, 1.4 | 1.7, 1.3 |
| Idle bucket requests a second | 96 | 272 |
| Resident MB, idle: ingester, query node | 53, 80 | 51, 189 |
| Checkpoint: idle, under load | 25 KB, 62 KB | 75 KB, 93 KB |
| Load | scale 0.003 | scale 0.001 |
| Write-then-read p50 and p99 | 99 and 279 ms | 99 and 251 ms |
| The same in a run in which 30% are killed at once | 96 and 158 ms | 90 and 674 ms |
| Rule p99 in those two runs | 260 and 139 ms | 651 and 561 ms |
| From the kill until bucket requests are as before | 20 s | 20 s |
| Violations, and operations given up | 0 | 0 |

At these loads a run has fewer than 100 timed reads, so their p99 is the slowest. An earlier run of the
260, at a commit with the same fixes for the kill, had 575 ms. When the author was among the dead, the
shards had new owners after about 8 s.

32 MB of a resident set is the program's file, which the processes share. An idle ingester is under
60 MB with 60 followers (53) and with 115 (56), **but not with 230 (68)**. After light load it
stays at about 70.

**770 + 230 processes were not run.** 385 + 115 had 49,500 connections and idled at 5.4 cores, before
the last change to heartbeats. They took about 55 s to settle, because their handshakes alone filled the
machine. Twice as many have four times the pairs.

## What was changed

| What grew | Now |
|---|---|
| Every node that saw no author surveyed all lanes and called all nodes, and then all but one lost the put | It first puts a **claim**, a checkpoint that changes only the author. Only the winner surveys. A member first asks nine others, so that the cut-off side of a partition does not win |
| Each survey read every registration | The checkpoint repeats most of them. The rest are read once for all of a node's surveys |
| Without the author, every query node made its own proofs | They borrow from a **deputy**, the first query node that answers. A new node leaves its first proof to the author. At most three surveys overlap |
| Every query node polled every silent lane, 1.4 times a second | 1,000 polls a second for the whole cluster. Proofs show the rest |
| A heartbeat a second for each pair | The gap is a second for each 128 members, up to 8 s, and a writer sends all of its own together |
| A new ingester called every query node, which doubled the connections | Only if there are at most 16 |
| Every call to a dead node dialled it | Only pings do, and less often when many are dead |
| A shard that lost both owners was loaded from the bucket by a stand-in and two new owners | By one, the stand-in if there is one. The second owner copies it |
| A fetch read a segment from the first wanted section to the last, which for an owner of three signals is most of it | Sections over 512 KiB apart are read apart |
| Each feed message copied the whole frontier | Positions are joined when the frontier is next needed |
| Up to 48 epochs of all lanes were in the checkpoint itself | About 4,096 positions are, and the rest are in pages |
| Placement looked at every node for every owner of every shard, for each move | It skips the shards that no move could help |

The last four came from reading the code, and were not measured one by one.

## A slow cluster made itself slower

With the herd at start gone, 500 processes still fell over, and stayed down. Short of processor time,
a node missed pings and was taken for dead. Whoever asked it then went to the bucket, which took more
time. Four changes broke the loop:

- A roll call goes on for as long as answers keep coming.
- A node makes its first connections to writers four at a time.
- A late answer to a ping keeps a node down for scans, but keeps it the deputy. While there is a
  deputy, no other node surveys for itself: a strong read gets 503 instead.
- An author that may be alive gets 10 ms more for each member, doubled for each successor in a row.

The price is a slower takeover from an author that hangs, by 2.6 s at 260 nodes and 10 s at 1,000. And
commits of an ingester that is cut off silently can go unnoticed until the next proof.

## What failed

- **The claim alone.** The start still collapsed, since each query node made its own first proof.
- **Having new nodes ask the author for a fresh proof.** One start took 9 s and the next never ended,
  probably because surveys overlapped without bound. Both were changed together.
- **Passing over a deputy that misses a ping.** Each deputy was made slow by its own survey, so all
  took their turn.
- **Borrowing only fresh proofs from the deputy.** Every node's proof aged at the same time, and each
  asked for a survey. A test caught it.
- **Closing a failed connection at once,** to stop gRPC dialling for a minute. The followers' retries
  then dialled four times as often, 11,000 times a second, until calls to the dead were refused.
- **Setting the heartbeat by the number of followers.** With 970 ingesters and 30 query nodes it stayed
  at a second, and idling took 5.7 cores instead of 3.1. That cluster did not carry scale 0.003: reads
  were refused until the run ended. It was not tried at that load again.

## Fewer commits among very many ingesters

A commit costs each query node about 0.2 ms, rows or none. With 760 ingesters nearly every write is a commit. These are
single runs of 50 s with 760 + 6 processes on 14 cores, at scale 0.02.

| | PUTs a second | Acknowledgement, p50 and p99 |
|---|---|---|
| Each ingester has a turn every second | 3,126 | 92, 164 ms |
| Every 3 s, in the same pools (e5d02eb) | 1,729 | 117, 186 ms |
| **Every 3 s, in pools three times as large** | 1,705 | 97, 156 ms |

The last keeps the wait for a turn as it was, and pays with up to three times the connections between ingesters.
Their cores and memory were the same in all three, within 7%.

## What is left

Every commit still sends two messages to every query node, with rows or without. That made scale 0.01
on 200 + 60 cost 9.5 cores, before the heartbeats were slowed, where 2 + 2 take 0.6. And every scan carries the whole frontier.
[ten-times.md](ten-times.md) says where those lead.
