# TES-1: 200 ingesters that each flush alone collapse on two cores

Status: open

**The marked test does not show the bug surely.** It does not confine itself to two cores. The gate gives it four, and there it has passed. To see the bug, run it under `taskset` with two.

**Found by** the review of 6aee70d that opened the round of fixes.

**How it shows.** `TestLargeCompactionHoldsWhile200IngestersFlushAlone` was written for two cores, and had been given the whole machine. It is back as it was, and marked as expected to fail.
With the fixes of COL-1 to COL-4 it failed on two cores after 251 s. Commits timed out, and 1,165 lanes had piled up.

**Cause, as far as it is known.** The 203 nodes keep both cores busy, and the stand-in for the store gets 2 to 6% of them. No one thing takes the time: an ordinary ingester used under 1% of a core,
on system calls, TLS handshakes, pings and its own turns. Once the leader is suspect, every node dials the standbys and a sample of the members, and a handshake that takes over 5 s is made again.
Each commit that times out ends two lanes and opens two more.

**Tried.**

- The fixes of COL-1 to COL-4. They were not enough.
- Waiting for writers that are slow, when they are many, instead of reading their lanes. The run collapsed as before and was stopped, so that was taken out again.
- The first sketch of those fixes on 6aee70d, which had once passed in 120 s. On the same two cores of a busy machine it lost fewer commits, but had not ended when it was stopped after about 160 s.

- All of [FLE-1](fle-1-208-nodes-after-a-fault.md): 30 s for a handshake, fewer pings and hedges, and lanes that outlive a commit that timed out. The test was run twice with those, and failed both times, giving up 753 and 1,614 of 1,920 writes.
  The lanes no longer pile up: about 420 were registered, for the 400 that are needed. No answer was wrong.

**What is left.** 200 idle nodes take 0.7 to 0.9 of the two cores. The collapse begins while they start, before any load. The leader must hear 200 heartbeats a second and call 200 writers for each checkpoint, and the kernel gives it about a twentieth of a core,
as it does the stand-in. So its pings take over 3 s, it is taken for dead, and its successor begins with 400 handshakes: there were six terms in 90 s. Under load the leader then fences the lanes of writers that it cannot hear.
In a profile, handshakes had 5% of the CPU, requests to the store 11%, gRPC 16%, and Go's own scheduling 29%.

**The mark had hidden it.** The bound of 6 GiB on a marked test counted the program's pages once for each process. That came to 9.7 GiB for the 203 nodes, whose own memory was 2.9, so the test was ended as they started.
The pages of files are now left out. In one run since, on two cores and with OVE-6 and OVE-7, all nodes had been started after a minute, and the load of 80 s had not ended at the bound of 5 minutes.
So the marked test now fails by that bound, and does not get as far as its assertions. That it was the same collapse was not looked into.

**A thousand nodes on five cores** have the same 100 or more nodes for each core, and do not finish starting. [The runs](../../lab/check/README.md#hundreds-of-nodes) say what they would need.

**Why it cannot pass as it is written.** It was run again on two cores with query nodes as readers and with the door, and failed after 413 s: all 1,920 writes were given up, and there were six terms of leaders.
The 200 ingesters had 175% of a core, the stand-in 8.5%, and the three query nodes 3.7% between them. The last node began to serve two minutes after the first.
The kernel shares the cores out by process, so each gets about a hundredth of one. The leader and the stand-in work for all 200, and get little more than that. Reads of the stand-in then went unanswered for over 20 s.
Sparing lanes, or giving the leader longer, gives neither of them more CPU. To pass, the idle ingesters must cost a fraction of what they do, so that the cores are not full before any load comes.

**Attempt.** One build had three changes: a starved node gave a peer 30 s before it was dead, no lane of a member was fenced, and surveys were 5 ms further apart for each lane.
The nodes took over three minutes to become ready, and the stand-in then did not answer the test's first request within 5 s. So the collapse comes before anything that those changes touch. They were not kept.
The launcher asks each starting node 50 times a second whether it is ready. With that slowed to once a second, the unchanged build had not ended the test after 240 s either, so that was not kept.
The test was not run on more cores.
