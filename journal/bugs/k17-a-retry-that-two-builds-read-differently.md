# K17: a log write that an older build read differently counts twice if it is retried across the upgrade

Status: limit

**Found by** reading the manual, which admitted it.

**How it shows.** b2bf69e stores a request that has `pail.labels`, a trace id in base64 or numbers for strings, and the request is sent again after the upgrade. Its lines count twice.
From 6aee70d, so do those of [LOG-9](log-9-names-cleaned-alike.md), [LOG-10](log-10-retries-that-counted-twice.md) and [WRI-10](wri-10-keyed-retry-after-an-hour.md).

**Cause.** A write's id is a hash of its decoded rows, and the builds decode these requests to different rows.

**Fix.** None was tried. No choice of id would do. A request with `pail.labels` arrives after the upgrades, in one of two histories:

1. b2bf69e has stored it under one id, and its reply was lost.
2. 872a33df has stored it under another id, and its reply was lost.

The ingester gets the same bytes, and reads no stored rows. Pail gives the write the id of 872a33df.
A write could carry the older ids too. That takes a new format, the older builds' decoders, and scans that look for the older copy under its other labels and times.
Let senders empty their queues before an upgrade from the older builds.

From 872a33df on, what a decoder adds is kept out of the id, and `TestARequestThatAnOlderBuildStoredCountsOnceWhenItIsSentAgain` in cmd/pail guards that.

**Test.** `TestBugARetryThatAnOlderBuildReadDifferentlyCountsOnce` in internal/logs.
