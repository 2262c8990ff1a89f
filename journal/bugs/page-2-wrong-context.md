# page-2: "Lines around this" shows the wrong lines

Status: fixed

**Found by** a model that compared the web page with the API. The context of the 21st of 30 lines with one time lacked that line. After `keep` or `label_format` it had other streams.

**Cause.** It took the first 11 lines of that time, from the labels that the query had left.

**Fix.** It finds the stored line with the query's stages before the first that rewrites, and cuts around it among all lines of its time. If several streams fit, it says so.

**Test.** In web/test: "a line's context is around that line, whatever the query makes of it".

**Cost.** One or two more queries.
