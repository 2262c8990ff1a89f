# keeper-8: a new series limit refuses established series that have a replica label

Status: fixed

**Found by** a model that tested limits and rules.

**How it showed.** A pair wrote 100 series, and its tenant got a limit of 40. Twenty series were then refused from both servers.

**Cause.** Replicas have an account of their own, and the fix of [record-1](record-1-a-new-series-limit-refuses-established-series.md) listed no stored series for that.

**Fix.** It lists them, with their replica labels.

**Test.** lab/sim: `TestANewLimitRefusesNoEstablishedReplica`.

**Cost.** One more listing, when a keeper first refuses a replica.
