# series-6: an import from another Pail joins senders that had a series by turns

Status: fixed

**Found by** a model that tested the fixes to metrics.

**How it showed.** Two workers collided in `requests`, and each had `errors` in another part of the hour. Their ratio was empty at the target.
In the same way, imported series cannot be selected by `otel_scope_name` where no senders collided.

**Cause.** The import kept a sender only in a series that had one, or in which several collided.

**Fix.** The import [copies what each sender sent](shippers-1-an-import-from-another-pail.md), in every window.

**Test.** `TestAnImportKeepsTheSendersThatHadASeriesByTurns` in cmd/pail.

**Cost.** See that page.
