# core-5: the smaller side of a partition loses sight of its own nodes

Status: fixed

**Found by** a model that tested the core.

**How it showed.** A zone was cut from the leader's. Its query node passed no write on to its ingester from 20 s on, and its ingester passed no read on after 3 minutes.

**Cause.** Writes went only to members of the other side's roster. Reads went by that roster's list of the absent, which is kept for 3 minutes.

**Fix.** A node's side also has those of the last roster that listed it, and writes look there too. So do the tenants' limits, and a side now has one keeper for each, where every node judged by itself.

**Test.** lab/sim: `TestTheSmallerSideOfAPartitionPassesRequestsOnToItsOwnNodes`.

**Cost.** None was seen.
