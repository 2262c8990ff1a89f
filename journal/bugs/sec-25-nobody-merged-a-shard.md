# SEC-25: nobody merged the shards of a node that had lost a part of the bucket

Status: fixed

**Found by** a run of the simulator.

**How it showed.** In the simulation, the first replica of a shard could not read blocks. After 60 flushes the shard had 61 blocks. With its puts refused it had 31.
Such blocks do not expire either. A node that loses all of the bucket stops serving, and did no harm.

**Cause.** Only the first replica merges, and it stays first for as long as it follows the commits.

**Fix.** The other replica looks every 3 minutes at the merges that are due. If none of them has been made by its next look, it merges that shard until the look after (compact/standby.go).

**Test.** lab/sim `TestTheShardsOfANodeWithoutTheBucketAreMerged`. Two of its three cases failed before the fix.

**Cost.** One more plan every 3 minutes. If a shard's first replica finishes none of its merges for that long, both may make the same one.

**Tried against the fix.** In the simulator the first replica's gets or puts of blocks were held or refused for six minutes, and then let through. Reads, a tail and `fsck` were right in all four cases.
