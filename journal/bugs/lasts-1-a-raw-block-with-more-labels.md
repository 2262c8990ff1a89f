# lasts-1: another source's raw block hides that a source was not imported

Status: open

**Found by** a model that tested the fix of [W14](w14-an-import-leaves-out-downsampled-blocks.md). 872a33df has it too.

**How it shows.** A Prometheus with `cluster=eu` has only a downsampled block for some time, and a ruler with `cluster=eu, source=ruler` has a raw one. The import brings nothing of the first, and exits 0.

**Cause.** A raw block may have any further external label, since a compactor may have taken a replica's label off the downsampled one.

**Fix.** None was tried. Only the labels of replicas could be allowed, or the blocks' lists of sources could be compared.

**Test.** `TestBugARawBlockWithAnotherLabelStandsForNoDownsampledOne`.
