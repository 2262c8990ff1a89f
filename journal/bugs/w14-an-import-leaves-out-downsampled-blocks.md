# W14: an import exited 0 without the time that only downsampled blocks have

Status: fixed

**Found by** reading the manual, which admitted it.

**How it showed.** Thanos often keeps only downsampled blocks of its oldest months. The import warned of each, as it does of those whose raw blocks it brings, and exited 0.

**Cause.** It did not look at whether a raw block has their time.

**Fix.** If none has, it imports the rest, and then fails with the block's name. Such a block holds aggregates, and no samples.
At first any raw block would do, so one cluster's hid the lack of another's. It must now have the same external labels. A source that `--match` refuses by one of those is not asked for.
Exemplars and metadata are no samples either, and neither a block nor a reply of remote read holds them.

**Test.** `TestAnImportFailsAtItsEndIfOnlyADownsampledBlockHasSomeTime` and `TestARawBlockOfAnotherSourceStandsForNoDownsampledOne`.

**Cost.** Such an import needs `--from` to exit 0.
