# import-8: an import of one series asks its source for all of them

Status: fixed

**Found by** a model that tested the fixes of the import, the client and the page. It failed at the source's limit. The fixes of clients-2 and clients-3 caused it, and no release had them.

**Cause.** Every matcher was widened to the series that lack its label, and the question for external labels had to be answered.

**Fix.** Only matchers on external labels are left out. The question is asked until it is answered once. A source that refuses it for its size does not stream, so it is no Prometheus, and adds no labels.

**Test.** `TestASmallPartOfALargeSourceIsImported`.

**Cost.** None.
