# REA-4: a long search failed because compaction deleted its blocks

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A search of 90 s was answered on a quiet store. With a line written every 5 s, 2 of 10 got 422 after two minutes.

**Cause.** Merged blocks were swept after 45 s. The scan found one gone and started again from nothing, under its first deadline.

**Fix.** Each heartbeat has the age of its node's oldest scan, and the sweeper keeps blocks for 22 s longer than the oldest in the cluster.
If a scan loses a block all the same, as it may across a partition, the query starts again, and running out of time then gives 503.

**Test.** `TestALongSearchOutlivesTheBlocksThatItPlannedOn` in lab/sim.

**Cost.** A new field in heartbeats. While long scans run, merged blocks stay for up to about two and a half minutes.

**Not taken.** A fixed grace of over two minutes is simpler, but garbage would no longer be gone within two minutes of the last write.

**Tried against the fix.** In the simulation, 32 searches of 50 to 112 s on two query nodes, with a flush every 10 s, while the other query node was replaced or ingesters were killed. All were answered without starting again.
