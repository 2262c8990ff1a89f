# mends-5: an import doubled senders that shared a window with recorded ids

Status: fixed

**Found by** a model that tested the fixes to metrics.

**How it showed.** A series had `otel_sender_id` as an ordinary label, and later colliding senders. Its `sum` was 2 for 1 at the target, for five minutes after the window's edge.

**Cause.** The fix of [series-7](series-7-an-import-hides-a-recorded-label.md) took all the series of such a group for recorded ones.

**Fix.** The source now [says which labels are a sender's](shippers-1-an-import-from-another-pail.md).

**Test.** `TestAnImportCountsSendersOnceBesideRecordedIDs` in cmd/pail.

**Cost.** None is known.
