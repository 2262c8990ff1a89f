# series-6: an import from another Pail joins senders that had a series by turns

Status: open

**Found by** a model that tested the fixes to metrics.

**How it showed.** Two workers collided in `requests`, and each had `errors` in another part of the hour. Their ratio was empty at the target.
In the same way, imported series cannot be selected by `otel_scope_name` where no senders collided.

**Cause.** The import [keeps a sender](shippers-1-an-import-from-another-pail.md) only in a series that has one, or in which several collide.

**Fix.** None was tried. The source's reply has markers where one sender follows another, and the target would take those for an overlap.

**Test.** `TestBugAnImportKeepsTheSendersThatHadASeriesByTurns` in cmd/pail.
