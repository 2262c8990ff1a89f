# import-3, import-4, import-5: the first fix of clients-6 wrote one pod's samples into another's series

Status: fixed

**Found by** a model that tested the fixes of the import, the client and the page. No release had that fix.

- In a rolling update the source had two pods in one series, and Pail only the new one. The import took the old pod's samples for gaps, and an `increase` of 1,741 became 2,004,151.
- Two imports of overlapping times stored the same samples under two sets of labels.
- A sender that was switched over with no overlap still counted twice for five minutes.

**Cause.** The import guessed whose a sample was, and what it did depended on where it had begun.

**Fix.** It never writes to a sender's own series. What becomes of a sample depends only on Pail's samples in the five minutes on each side.

**Test.** `TestAnImportCountsOnceWhatASenderWithoutAnInstanceIDHasWritten`.

**Cost.** See [clients-6](clients-6-import-doubles-otlp-series.md).
