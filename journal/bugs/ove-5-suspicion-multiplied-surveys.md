# OVE-5: short of CPU, nodes suspected each other, and that multiplied the surveys and their requests

Status: fixed

**How it showed.** In the check of [forty nodes](ove-1-forty-nodes-on-three-cores.md), the query nodes sent 725 requests for a proof to another lender in half a minute because the last was suspect, and 7 because it was late.

**Cause.** A node asked the first standby that it did not suspect, so all nine could survey at once, and each survey calls every writer. And a survey read the lanes of every suspect writer from the store.
Both suit one slow peer. When all are slow they only add load.

**Fix.** Lenders are asked two at a time: the next two when those have failed, or after 2 s. A survey asks suspect writers too, and goes on without them only when four or fewer are left.

**Tests.** lab/sim/surveys_test.go, both seen to fail at c82c954.

**Cost.** If the leader and the first standby both hang, a strong read waits 2 s instead of about one. When more than four writers die silently, it waits up to 3 s, until they count as dead.

**Tries that failed.** Never asking more than two lenders that can be reached. Strong reads then failed when both had lost the bucket (`TestWritesGoOnWhenOnlyTheFlushersAreCutOffFromTheStore`).
