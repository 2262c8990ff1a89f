# series-7: an import from another Pail hides a sender's id that a rule has recorded

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** Such a series counted twice for five minutes after the edge of a window.

**Cause.** The fix of [shippers-1](shippers-1-an-import-from-another-pail.md) could not tell a stored label from one that is only shown.

**Fix.** The source gives a sender under reserved labels, and leaves stored labels as they are.

**Test.** `TestAnImportKeepsASendersIDThatARuleHasRecorded` in cmd/pail.

**Cost.** None.
