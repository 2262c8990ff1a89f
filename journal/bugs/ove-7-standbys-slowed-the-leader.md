# OVE-7: after a restart of all nodes, every standby read the lanes of the dead, so the leader could not close them

Status: fixed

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
No format changed. The reply to a request for the roster has one more field, which an older node ignores.

**Standbys that had lost the bucket too** each added their 30 s. In lab/sim, with 10 ingesters dead and the leader cut off from the bucket, another node led after 34 s with one such standby, and after 92 to 94 s with three.
The wait was a guess that those ahead were still reading lanes. Now a standby asks them, and does not wait for one that has been unable to read the checkpoint for 16 s.
If it has been unable itself, the store may be slow for all, and it waits as before. A standby of 872a33df does not say, and is waited for.
`TestANodeLeadsWithinAMinuteThoughThreeStandbysHaveLostTheBucketToo` fails without that.
