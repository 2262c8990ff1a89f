# K54: a slow query node kept its rule groups

Status: fixed

**Found by** a review of what the manual and the journal admit.

**How it showed.** A node that the leader had found slow still evaluated its share of the groups.

**Cause.** Their nodes were chosen by a hash alone.

**Fix.** A slow node is the last choice.

**Test.** `TestASlowNodeIsTheLastChoiceForAGroup`.

**Cost.** 872a33df chooses otherwise. So during an upgrade, a slow node's groups may be evaluated twice, or wait up to a minute for a standby.
