# One leader, and who follows it

## The problem

Whoever wrote the last checkpoint wrote the next, and called every node each time to learn who was there. Members and owners were in the checkpoint,
so they changed only after a survey of all lanes. [At 1,000 nodes](full-scale.md#a-thousand-nodes), with 300 killed and the leader among them, no checkpoint
was written for 55 s: the successor had to connect to everybody, on a share of a core, before anything could change.

Around that had grown a wait that doubled with each successor, a hold-off for a leader that missed most members, an override of the hold-off, an
exception for new nodes, and a deputy for proofs that existed only above 64 calls.

## Options

Only the last was built. The others were rejected by argument.

| | |
|---|---|
| Keep the roll call, and let a successor first write a checkpoint that only drops the dead | It still connects to everybody, and a stalled store still stops every change of owners |
| A lease in the bucket | One more PUT every few seconds for ever, and a takeover can be no quicker than the lease, even when the connection was refused |
| Raft among a few nodes | It cannot go on when most of them are gone, and all being replaced is ordinary here. Nothing needs agreement, since If-Match decides |
| Gossip | Every node must then decide placement alike, from views that differ |
| **Nodes call the leader, and it holds the call** | The leader dials nobody, a change reaches all in one hop, and a process that ends is noticed at once on both sides |

## Dead, or only out of my reach?

A standby that cannot reach the leader does not know which of them is cut off. Two things can tell it. If most members have turned to it, it is the leader.
If the checkpoint stands still, nobody is leading. The first needs no bucket and takes milliseconds, so it is tried first. The second takes 5 s, and covers the death of most nodes.

A leader that is cut off from the bucket looks healthy to everybody. A standby could take over whenever the checkpoint is late, but a store that is slow
for all would then pass the lead around, which was the old fault. So the standby must first do what the leader could not.

## What we measured

300 nodes that only lead and follow, in virtual time, with 25 ms for a GET and 60 for a PUT (`TestTheRestGoOnWhenManyDieWithTheLeader`). The leader and the first
two standbys are among the dead. One run each, until all have a roster of exactly the living:

| Who dies | Time | PUTs of the roster |
|---|---|---|
| a third | 1.0 s | 1 |
| a third, silently | 10.1 s | 5 |
| two thirds | 6.4 s | 10 |
| all, and 300 new ones start | 0.85 s | 47 |

The 10 s are two waits for silence, one after the other: for the leader, and then for the rest. So a standby now pings the query nodes as soon
as the leader is suspect. Only ingesters, which no shard waits for, are still found in the second wait.

## What failed

- **Counting followers at once.** A leader whose connections were refused read its successor's roster at once, while the heartbeats that it held still counted.
  It took the lead back, and lost it again. It now counts after they would be late.
- **Taking over after one checkpoint.** When the store held every put for 12 s and then let them go, the standby's put won as often as the leader's.
  The lead changed three times in five such stalls. It now takes two in a row, and does not change.
- **Proposals seen only in heartbeats.** Surveys no longer ask the query nodes, so a flush could wait a second longer for its verdict. A proposal now sends a heartbeat at once.
  We blamed that for a test of a cramped backlog that failed 5 times in 30, and were wrong. Then we brought back the old leader's quicker checkpoints
  while a shard is unserved, which only hid it. The cause was that a full node ran one flush at a time. With that mended, and checkpoints every 2 s again, it passed 60 runs.
- **Judging silence by the clock.** A lone node that was stopped for 34 s found its own heartbeat late, and dropped itself. A leader that is no member could not be pinged,
  so it was never found dead, and that store had no leader again even after a restart. The simulation pauses messages and not goroutines, so only a real process showed it.
  The leader now always counts itself, and not the time for which it did not look. One that is no member counts as dead.
- **Rosters that went only one way.** A follower that knew of a later roster than its leader did would have waited for ever. It now passes that on.
- **Hedging proofs by their usual time.** With the leader cut off from the bucket, every proof came after a hedge, so the usual time grew with each, until strong reads
  timed out. We first gave proofs a fixed time. But any kind of call can learn so, and now each learns only from the time of the attempt that answered.

## What is left

A roster is always sent whole, and at most once in a millisecond for each member. A leader that is a query node stays the leader, though an ingester would have more time.
