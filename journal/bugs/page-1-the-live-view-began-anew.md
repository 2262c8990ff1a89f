# page-1, page-2: the live view missed lines after a break, and views lost the reader's place

Status: fixed

**Found by** a model that used the web page through faults.

**How it showed.** A node was stopped for 12 s, and a line dated 400 s ago was written through another. The view emptied itself, and loaded the last five minutes: 78 lines of 94. The list jumped to its top, as it also did on going back from a trace.

**Cause.** The page did not use the tail's cursor. And going back asked again, so the page was empty when the browser tried to restore its place.

**Fix.** The view resumes by the cursor, and leaves out the groups that it has had. A browser is not told why a websocket was refused, so the page asks the same over HTTP, and begins anew, with a note, only at a 400.
Going back to the middle of a list of lines or traces shows the answer that was left. Restoring only the offset would have put newer lines there. The live view comes back paused.

**Test.** In web/test: "the live view misses no old line across a break", "the live tail says that it may have missed lines only if it cannot go on" and "going back from a trace shows the same lines".

**Cost.** The page keeps the lists of eight addresses.
