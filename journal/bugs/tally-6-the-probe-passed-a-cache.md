# tally-6: a store behind a cache of reads passes the probe

Status: partly fixed

**Found by** a model that checked the system against its promises. 872a33df has it too.

**How it shows.** A proxy kept the reply to each GET of an object for a minute. `pail doctor` exited with 0, and a node served. On 872a33df a revoked secret then still wrote.

**Cause.** The probe first reads its key after the last write, so the cache has nothing old to give.

**Fix.** `pail doctor` reads a key before and after each of two writes. A cache that keeps only what is read several times, or only larger objects, still passes. A node still starts.

**Attempt.** Every node read its key once more, before it replaced it, and refused that store on real processes. But 78 nodes that start together then made 1,561 to 1,585 GETs,
where `TestACrowdStartsAndLosesItsLeaderWithoutAllSurveying` allows under 1,560. It was undone. To spare another GET at the start, or to check after it, was not tried for want of time, and either may work.

**Test.** internal/store/bucket: `TestExamineRefusesAStoreBehindACache`, and for nodes `TestBugProbeRefusesAStoreBehindACache`.

**Cost.** `pail doctor` makes about ten more requests.
