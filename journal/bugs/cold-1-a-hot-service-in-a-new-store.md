# cold-1: a new store can take over 15 s to carry a service that is too large for its nodes

Status: partly fixed

**Found by** runs of the whole fleet, whose reads were slow for their first 40 to 50 s.

**How it shows.** The whole load begins at once on an idle store. The largest service lies in one shard, whose owners fall behind, and its queries wait until its parts have been loaded elsewhere.

**Cause.** The owners reported only the load that they had managed to add, other splits held up a second one, and young nodes put off loading the parts.

**Fix.** [All three are mended.](../overload-stays.md#starting-under-load) The whole fleet then had one bad window of 10 s.

**What is left.** In the simulation about half of the runs take 16 to 22 s. The first measure covers only a part of an epoch, so the service may be cut into too few parts, which are cut again while they load.

**Test.** lab/sim: `TestLargeANewStoreCarriesAServiceOfFiveNodesWithinFifteenSeconds`.
