# OVE-5: short of CPU, nodes suspected each other, and that multiplied the surveys and their requests

Status: fixed

**Found by** the forty-node check.

**How it showed.** In the check of [forty nodes](ove-1-forty-nodes-on-three-cores.md), the query nodes sent 725 requests for a proof to another lender in half a minute because the last was suspect, and 7 because it was late.

**Cause.** A node asked the first standby that it did not suspect, so all nine could survey at once, and each survey calls every writer. And a survey read the lanes of every suspect writer from the store.
Both suit one slow peer. When all are slow they only add load.

**Fix.** Lenders are asked two at a time: the next two when those have failed, or after 2 s. A survey asks suspect writers too, and goes on without them only when four or fewer are left.

**Tests.** lab/sim/surveys_test.go, both seen to fail at c82c954.

**Cost.** If the leader and the first standby both hang, a strong read waits 2 s instead of about one. When more than four writers die silently, it waits up to 3 s, until they count as dead.

**Tries that failed.** Never asking more than two lenders that can be reached. Strong reads then failed when both had lost the bucket (`TestWritesGoOnWhenOnlyTheFlushersAreCutOffFromTheStore`).

**Tried against the fix.** It broke the rule that what is sent to a slow peer is bounded. The step to the next two lenders was paid from no budget, so once a survey took 8 s, every request for a proof went to all nine,
and the standbys passed theirs on to the leader. In the check of forty nodes, the leader held about 7,000 such calls. In the simulation, 600 strong reads on a slow store made 2,533 calls from their node,
against 1,289 with the one budgeted round of c82c954. Now that step is paid from a budget, and refunded if it brings the proof: about 1,300 calls.
`TestSlowSurveysDoNotMultiplyTheRequestsForProofs` was seen to fail without that.
