# import-2: a line's context is out of order beside a stream with one more label

Status: fixed

**Found by** a model that tested the fixes of the import, the client and the page. The lines came as 0, 2, 1, 3. The fix of page-2 caused it, and no release had it.

**Cause.** A selector also matches streams with further labels, and the answer lists one stream after another.

**Fix.** If such a stream shows, the page asks again without it.

**Test.** In web/test: "a line's context is around that line, whatever the query makes of it".

**Cost.** Three more queries in that case.
