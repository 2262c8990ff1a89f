# OVE-7: after a restart of all nodes, every standby read the lanes of the dead, so the leader could not close them

Status: partly fixed

**Found by** the forty-node check.

**How it showed.** In the check of [forty nodes](ove-1-forty-nodes-on-three-cores.md), most reads had no proof for about a minute after each restart of all nodes. In one, the first of 78 lanes was fenced 48 s after a leader was found.
Dumps of the goroutines showed 13 nodes that surveyed at 11 s, most of them three times at once, and 13 still at 40 s. The store took about a second for each request.

**Cause.** Two ways round a leader that has lost the bucket were taken when the bucket was slow for all, and made it slower.

- A standby passed requests for a proof on to the leader only once it knew that many lanes were silent. The surveys that told it so went on, and read them all.
- The checkpoint stood still, so every 5 s one more standby stepped in, and read 96 lanes at once.

**Fix.** A standby's survey stops when it finds 16 lanes or more silent, and the request goes to the leader. It reads them only if it cannot reach that.
While so many are silent, the first standby still steps in after 5 s, but each later one waits 30 s for every one before it.

**Test.** `TestTheStandbysLeaveTheLanesOfTheDeadToTheLeaderOfASlowStore` in lab/sim restarts all nodes on a store that serves 100 requests a second.
Without the fix, none of 60 strong reads was answered from 45 to 60 s later, in three runs of three. With it 59 or 60 were.

**Cost.** If 16 lanes are silent and the leader answers but has lost the bucket, strong reads are refused until a standby has taken over. Before, the standby's first surveys answered some.
If the first standby has lost the bucket too, that takes 30 s instead of 10. No format or protocol changed.
Each further standby that has lost it adds 30 s. In lab/sim, with 10 ingesters dead and the leader cut off from the bucket, another node led after 8 s, after 34 s with one standby cut off too, and after 92 to 94 s with three.
Strong reads got 503 until then.

**What is left.** With three such standbys, that wait passes a minute. `TestBugANodeLeadsWithinAMinuteThoughThreeStandbysHaveLostTheBucketToo` shows it.
