# tally-6: a store behind a cache of reads passed the probe

Status: fixed

**Found by** a model that checked the system against its promises. 872a33df has it too.

**How it showed.** A proxy kept the reply to each GET of an object for a minute. `pail doctor` exited with 0, and a node served. On 872a33df a revoked secret then still wrote.

**Cause.** The probe first read its key after the last write, so the cache had nothing old to give.

**Fix.** The probe reads its contested key before and after each of its two writes, in a node as in `pail doctor`. A cache that keeps only what is read several times, or only larger objects, still passes.

**Attempts.** At first only `pail doctor` did that, on a key of its own. To give nodes that check as it was took 16.3 puts a start, where 12 are allowed. On the key that the probe writes anyway it takes none.

**Test.** internal/store/bucket: `TestProbeRefusesAStoreBehindACache`, which was marked, and `TestExamineRefusesAStoreBehindACache`.

**Cost.** Three more GETs at each start, of which two are in a row. The budget of `TestACrowdStartsAndLosesItsLeaderWithoutAllSurveying` rose by those three, from 20 a node to 23. Its 78 nodes made 1,733.
