# lasts-1: another source's raw block hides that a source was not imported

Status: fixed

**Found by** a model that tested the fix of [W14](w14-an-import-leaves-out-downsampled-blocks.md). 872a33df has it too.

**How it shows.** A Prometheus with `cluster=eu` has only a downsampled block for some time, and a ruler with `cluster=eu, source=ruler` has a raw one. The import brings nothing of the first, and exits 0.

**Cause.** A raw block could have any further external label, since a compactor may have taken a replica's label off the downsampled one.

**Fix.** Only a replica's label may differ. Any raw block still stands for a downsampled one that has no external labels, since that names no source.

**Test.** `TestARawBlockWithAnotherLabelStandsForNoDownsampledOne`, which was marked.

**Cost.** A replica's label with another name must be given in `--replica-label`, or the import exits non-zero at its end.
