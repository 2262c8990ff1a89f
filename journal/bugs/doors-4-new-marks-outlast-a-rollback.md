# doors-4: marks that outlast a rollback to 872a33df stop the next upgrade

Status: open

**Found by** a model that tested the fixes to restores and lifts.

**How it showed.** The upgraded nodes refused a store that 872a33df had been serving.

**Cause.** The fixes of again-5 and BUC-16. `lifts/` and `retention-lineage` outlast a backup that is copied over the bucket. 872a33df neither heeds nor renews them.

**Fix.** None was tried. Remove both when you go back. Otherwise `pail repair --apply` lets the nodes start, and may set the retention to 100 years.

**Test.** `TestBugANoteThatAnEarlierReleaseIgnoredStopsNoUpgrade` is marked.

**Cost.** None.
