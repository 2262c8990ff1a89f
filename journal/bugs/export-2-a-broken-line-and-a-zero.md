# export-2: an import took a file with a broken line, and dropped the sign of zero

Status: fixed

**Found by** a model that tested imports with edited files and odd values.

**How it showed.**

1. With a line end added inside a late line, the file passed the check. The import wrote 96,000 of 100,000 lines, and then failed.
2. A sample of -0, as a rule records for `-x`, was imported as 0. Imported into its own store, that became a second value for its time.

**Cause.** The checksum leaves out line ends, so that blank lines and CRLF do no harm. Prometheus's encoder leaves out a field that equals zero.

**Fix.** The first pass also demands that each line is JSON. The import encodes a negative zero by itself, in a sample, an exemplar or a histogram's sum.
An import from Prometheus does not, since that server's own remote write sends 0.

**Test.** cmd/pail: `TestAnExportIsImportedOnceFromAFileOrAPipeAndNeverInPart`. internal/export/samples: `TestAWriteKeepsTheSignOfZero`.

**Cost.** One more pass of a JSON scanner over the file.
