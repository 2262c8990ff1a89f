# ledger-2: one damaged reply makes a starting node call a sound store unfit

Status: fixed

**Found by** a model that checked clients' requests against the promises.

**How it showed.** Behind a proxy that flipped bits, nodes exited as they started.

**Cause.** The probe judged by one read, of bytes that have no checksum.

**Fix.** It reads again, as all other readers do, and blames the store only for a reply that keeps coming.

**Test.** internal/store/bucket: `TestProbeCallsNoStoreUnfitForOneDamagedReply`.

**Cost.** None.
