# runbook-8: doctor passed a store that refuses every large put

Status: fixed

**Found by** a model that followed the runbook.

**How it showed.** Behind a proxy that answers 413 above 1 MiB, it said that uploads are slow, and that Pail can run there.

**Cause.** It took a refused put for one that had run out of time.

**Fix.** If all three puts of 4 MiB are refused, it fails with the store's reason.

**Test.** `TestAStoreThatRefusesLargePutsIsUnfit`.

**Cost.** None.
