# import-1: the box misses a request id that has a long hexadecimal part

Status: fixed

**Found by** a model that tested the fixes of the import, the client and the page. `req_` and 32 digits found no line. The fix of page-3 caused it, and no release had it.

**Cause.** The box looked for the hexadecimal part in place of the text.

**Fix.** It looks for both.

**Test.** In web/test: "the box finds a trace's lines however the id is written or pasted".

**Cost.** Twice the queries for such a text.
