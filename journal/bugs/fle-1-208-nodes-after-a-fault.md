# FLE-1: 208 real nodes did not serve again within a minute of an outage of the store, or of a cut of every link

Status: partly fixed

**Found by** a run of 208 real nodes at c82c954.

**How it showed.** `TestLongACrowdServesAgainWithinAMinute` in lab/check, on five cores. After 30 s without the store, all nodes served 78 s later. After a cut it took 102 s, or 115 s if the links were reset.
The store had up to 13,269 descriptors open, which is 64 for each node. [The promises](../../lab/check/README.md#hundreds-of-nodes) have every run.

**Cause.** In several ways a node did more while others were slow, and so kept them slow. Each is small on one node.

- A node pinged a peer every 150 ms for as long as it waited for it, or held it suspect or dead. That was 24 pings a second from each node during the outage.
- The budget of hedges has one a second besides its fifth. For a node that makes a call every 2 s, that tripled the requests. A call that hung kept four connections, and looked at its clock every 15 to 60 ms.
- An ingester that reached no lender surveyed the lanes itself, and so dialled every writer. Soon every pair of nodes was connected.
- A commit that timed out ended both lanes, and two more were opened. A node that had flushed alone once kept its lanes for 2 minutes, and opened new ones as they were fenced. Every survey had to read them all.
- All nodes without a leader raced for the stored roster within 250 ms. When the links came back, up to seven standbys took the lead at once, each with more followers than the leader had left.
- A handshake was begun again after 5 s, so a busy peer had to make it twice.

**Fix.**

- A peer is pinged again after a third of the time that it has been in doubt, and within a second. Of many dead peers each waits up to 4 s, but it is pinged at once if it sends a heartbeat, or another is back.
  In a cluster of over 32, a node whose heartbeats are answered does not ping its sample.
- Hedges stop after four, until a request is answered in the usual time. Calls that fail in an outage take turns to probe, as those that hang do, and a probe replaces the last. A call that is held back sleeps until there is news.
- An ingester borrows its proof from a query node, which its read needs anyway.
- Lanes are set aside after a timeout, and used again once the store answers. Those of a node that gave itself its turn close after 5 s.
- The searches for a leader are spread over 5 ms for each member. A standby that was dropped needs most of the dropped to follow it.
- A handshake has 30 s.

With all that, the same faults take 7, 51 and 11 s. The silent cut is the one to watch: it took 17 s in another run. When the links return, the standbys and the query nodes survey together, and the stand-in is short of CPU for half a minute.

**What is left.** The next run, at ae1496a, did not recover from the outage: no node served within three minutes. The machine was far busier, so that the start took 18 s instead of 6.
Under such load 0be3906 failed in the same way, and so did 15976fe, which had passed. So the later changes are not needed for the collapse.
At 0be3906, 195 nodes logged an overdue registration, of 488 lanes in all, and 145 a commit that had timed out. The lead changed about every 15 s, and all 208 failed to use the stored roster.
Commits kept timing out, at about five a second, and most overdue requests were registrations of lanes. So ever more ingesters still become flushers once the store is short of CPU, and keep it so.

**In the simulator.** `TestLargeACrowdServesAgainAfterAnOutageOfAStoreWithLittleToSpare` is marked. Its 39 nodes make 45 requests a second. After an outage the store serves 150 a second, in order, abandoned ones too, and a minute later no node served.
With 1,000 a second the same test passes. No node is short of CPU in it, so the store's queue alone is enough.

**Bounding the flushers was tried,** with 78 nodes in three zones that need 90 requests a second and get 300. Each row is one run, 60 to 70 s after the outage, in which 40 writes were sent.

| Which ingesters open lanes for their zone | Lanes | Writes acknowledged | Strong reads answered |
|---|---|---|---|
| Any, as now | 138 | none | none |
| The first six, and those whose last read did not hang | 120 | none | none |
| The first six, and those that get an answer to a read within 300 ms | 58 | 18 | none |
| Only the first three | 36 | nearly all | none |

So a bound helps the writes, but brings no recovery. The query nodes then keep the store full: each reads records and segments for itself once its zone's readers are late, 120 to 290 a second in all.
Having them wait for the readers, beside the third bound and with 400 requests a second, brought reads back after 30 s. But at the first quick moment every ingester opened its lanes, and it collapsed again.
None of these was kept. The last row stops a zone whose first three have lost the bucket, and the third would leave a distant bucket only six flushers' links. Without a bound, 500 requests a second were enough to recover in about 55 s.

**The probes were the load.** A count of the marked test's requests showed what kept the store full. Once its queue was longer than 0.8 s, every attempt seemed to hang, and each node sent a probe for each kind of call in every 0.8 s.
For 39 nodes that is about the 150 a second that the store had. Each probe also replaced the last, so none was ever answered.

Now an attempt does not seem to hang until it has taken twice as long as the node's last two answers did. By itself that did not end the collapse: the query nodes took the room, reading for themselves what their readers were waiting for.
So such a read does not count as overdue either, and a node waits as much longer for its reader. With both, the test passed in 7 runs of 8, and service returned 30 to 50 s after the outage.
Asking only one reader meanwhile gave 11 of 12, which is no clear gain, and was not kept. Most of what was left was some 1,700 reads of records by the check of the checkpoint against unjudged proposals.
The 208 real nodes were not run again then. `TestAQuietNodeDoesNotProbeAStoreThatAnswersLate` in internal/store/bucket fails without the first change.
A store that stops right after it was slow is probed later, by at most four times as long as its last answers took.

**Those reads were of ingesters' first records.** The check takes the first record of each lane that the checkpoint does not list for a possible proposal, up to 32, and every survey after an outage makes it.
It now first looks at the lane's registration, which the survey has read. In the simulator the store's queue was then gone after 40 to 50 s in three runs, where it took 60 to 70 s in four. The test passed 12 runs of 12.
[recovery-4](recovery-4-waiting-ingesters-took-the-cores.md) is one thing that turned ingesters into flushers on real nodes. With its fix, 208 of them under load served 29 s after an outage of the store, in one run.
The marked test no longer shows what is left, which is that [a thousand nodes collapse on eight cores](../recovery-under-load.md#1000-processes-on-eight-cores). The test of a crowd was not run again.

**The marked test passes, in CI too, so it does not show the bug.** It stays marked because it has not been shown to pass always. What is left takes more memory than a marked test may have:
`go test -tags long -v -timeout 90m ./lab/check -run ServiceReturnsUnderLoad -nodes 1000 -scale 0.001`, on eight cores. That has failed in both runs.

**What keeps a thousand nodes from starting.** About 100 s into the second run, the ingesters had 6 to 7 of the 8 cores, and the stand-in a third of one. In 33 of them, 59% of the gets and 70% of the puts had been second attempts.
A starved node sends no hedges, but it does send a request again when that seems to hang, on a new connection. Each of those nodes had also sent 220 pings, and had taken 12 peers for dead.
In a profile of 60 nodes, 45% of the CPU was Go's scheduler and its monitor waking up, 6% handshakes, and 5% the reading of the kernel's account of threads.

**Attempt.** A starved node sent a request again only after 12 s. It was run once, at a quarter of the size: 250 nodes on two cores, with `-scale 0.00025`. They were ready after 48 s, and without the change not after 240 s.
But once the load began, no node served within three minutes, and writes timed out. So that loop slows the start, and is not all that keeps the collapse going. It was not kept, since a starved node would also take 12 s to get past one stalled request.

**One tick and one probe.** A thousand nodes on 28 cores are now ready in under 6 s, and take 1.3 cores once they have settled. They were not run on eight again.
Under a load of scale 0.05 that starts at once they still collapse, before any fault, unless few of them are query nodes. [The journal](../one-tick.md#a-thousand-nodes-under-load-still-fail) has those runs. The marked test is unchanged.

**What broke in the fix, and was mended.**

- A lane was closed before the next could be opened. If its fence was stuck, an ingester that flushed alone refused every write for as long. That had needed 2 idle minutes, and now needed 5 s. Lanes now close on the side.
- An ingester that reached no leader asked only the first four query nodes. The health of dropped nodes is not kept, so those stayed the first though they were dead, and its reads were refused beside a fifth that it could reach.
  It now goes on while it has reached none.

[Other attacks](../suspicions/fleet.md) found no loss.

**Tests.** These fail without the fix, by the figures given.

| Test | Without | Limit |
|---|---|---|
| `TestAPeerThatStaysInDoubtIsPingedEverLessOften`, internal/health | 300 pings | 70 |
| `TestANodeThatIsCutOffPingsLittleAndFindsAllItsPeersOnceOneIsBack` | 4,804 pings | 300 |
| `TestAQuietNodeSendsLittleToAStoreThatIsDown`, internal/store/bucket | 320 requests | 110 |
| `TestANewNodeSoonStopsHedgingOnAStoreThatIsSlowForAll` | 25 requests | 15 |
| `TestCommitsThatTimeOutLeaveNoLanesBehind`, internal/ingest | 12 lanes | 2 |
| `TestAnIngesterThatFlushedAloneSoonClosesItsLanes` | 2 lanes | none |
| `TestIngestersThatReachNoLeaderLeaveSurveysToTheQueryNodes`, lab/sim | 6 surveys each | none |
| `TestALaneWhoseFenceIsStuckDoesNotKeepAnotherFromOpening`, internal/ingest | a timeout | |
| `TestAnIngesterBorrowsFromTheOneQueryNodeThatItReachesAmongTheDropped`, internal/cluster | a refusal | |
| `TestAStandbyThatWasDroppedLeadsOnlyWithMostOfTheDropped` | leads with too few | 11 of 20 |
| `TestTheSearchesOfManyThatHaveLostTheLeaderAreSpreadOut` | too many at once | 250 a second |
| `TestAPeerThatIsSlowToShakeHandsHasToDoSoOnlyOnce`, internal/cluster/peer | given up after 5 s | |

**Cost.** A peer that hangs during a call of seconds is found up to 1 s later. One that was dead is found alive up to 1 s later, or 4 s if many are dead.
An ingester that flushes alone now and then opens a lane each time, which takes one more request. No format or protocol changed.

**Tries that failed.** Probes of a silent store that grew rarer, up to 5 s apart. A node must notice the store's return within about a second, so that was taken out.
Two pings a second for all dead peers together: one of 300 that came back was not found within a minute.
Counting a peer's silence only from its ping found the dead 0.3 s later, which a test of the simulation caught. Now only the time by which the ping was put off is left out.

**A test that failed now and then.** `TestIngestersThatReachNoLeaderLeaveSurveysToTheQueryNodes` twice saw an ingester make 6 or 7 surveys: one of its readers had become the leader of its side.
For a while the test kept those nodes from storing a roster. But the cause was a fault of the system, [LDR-1](ldr-1-lead-taken-without-reading-the-checkpoint.md), and its store has no stalls that would justify a new leader.
So the test is back as it was, and has passed over 100 runs, half of them with other seeds.
