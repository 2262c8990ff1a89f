# audit-2: one write of many jobs overfills the tails

Status: partly fixed

**Found by** a model that tested the fixes of memory.

**How it showed.** A tenant sent 250,000 series, each with a `job` of its own, in one write of 12 MB to a node of 512 MiB. A third of another tenant's reads got 503, and in one run the node reached 773 MiB. 872a33df shows it too.

**Cause.** A tail takes a whole commit if it has any room, and a job costs it about 1.1 KiB. That took the tails past their limit, and then no [excerpt](rea-6-a-flood-filled-the-tail-for-all.md) of the other tenant's commits was taken.

**Fix.** Excerpts always have a 256th of the tails' memory. `TestOneCommitThatOverfillsTheTailsShutsOutNoOtherTenant` in internal/shard fails without that.

**Cost.** Tails that are over their limit may grow by that much more.

**What is left.** The commit is still taken whole, so the node can pass its `--memory`. A series limit prevents it. `TestBugOneCommitDoesNotOverfillTheTails` shows it. No fix was tried:
a tail would have to say what a commit will cost before it takes it, and so would the warming of its cache.
