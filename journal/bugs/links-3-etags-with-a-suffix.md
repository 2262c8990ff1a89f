# links-3: behind a link that adds a suffix to ETags, commands still never ended

Status: fixed

**Found by** a model that tested the fix of drills-2. 872a33df has it too.

**How it showed.** A proxy added `-gzip` to the ETags of gets. `pail access remove`, `pail retention` and `pail repair --apply` printed nothing, and sent up to 220 puts a second that got 412.

**Cause.** The client knew such a link only by a weak or missing ETag.

**Fix.** If over 40 puts in a row are refused under one ETag, and a read has shown that ETag again before each, the client says that the store is unfit. A rival that won would have changed it.

**Test.** internal/store/bucket: `TestPutsUnderAnETagThatOnlyReadsKnowComeToAnEnd`.

**Cost.** None.
