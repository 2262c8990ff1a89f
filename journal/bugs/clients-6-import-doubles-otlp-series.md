# clients-6, reports-4: an import doubles the series of an OTLP sender without an instance id

Status: fixed

**Found by** a model that tested the clients and connectors, and by one that tried what users of similar systems have reported. After the steps of docs/moving.md, a sum of 540 was 1,080.

**Cause.** Pail gives such a sender's series a hash as `instance`, or as `otel_resource_id`. The old system's copy has none, so the two were different series.

**Fix.** The import asks Pail for the series that differ from the source's only by that hash. It leaves out the source's samples while one of those is in answers, and ends the source's series with a staleness marker where one begins.
So a gap of under 5 minutes in Pail's series is not filled. The first fix [did fill it](import-4-an-import-spoils-another-pods-series.md), which was worse.
An import that may not read refuses a source that has a `target_info` without an instance.

Moving the hash out of the labels would have changed what identifies a sample, so a retry across the upgrade would count twice. Computing the hash from `target_info` is impossible, since that has lost the attributes' names and types.

External labels and promoted attributes must still be the same on both sides, as for any series. A source that has dropped `target_info` needs `read` rights to be noticed.

**Test.** `TestAnImportCountsOnceWhatASenderWithoutAnInstanceIDHasWritten`.

**Cost.** Samples in such a gap are left out, and counted in a warning. One listing for each block or window, and one query for each series that has such a twin in that time. The series changes its labels at the seam, so a `rate` over it is extrapolated from two parts.
