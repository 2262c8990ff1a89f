# tally-6: a store behind a cache of reads passed the probe

Status: fixed

**Found by** a model that checked the system against its promises. 872a33df has it too.

**How it showed.** A proxy kept the reply to each GET of an object for a minute. `pail doctor` exited with 0, and a node served. On 872a33df a revoked secret then still wrote.

**Cause.** The probe first read its key after the last write, so the cache had nothing old to give.

**Fix.** It also reads the key before it replaces it. A cache that keeps only what is read several times, or only larger objects, still passes.

**Test.** internal/store/bucket: `TestProbeRefusesAStoreBehindACache`.

**Cost.** One more GET when a node starts.
