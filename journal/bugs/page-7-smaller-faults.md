# page-7: a restart loses the reader's place, and smaller faults of the page

Status: partly fixed

**Found by** a model that compared the web page with the API.

- In the live view, an error took the place of all lines, and closed the open one. The list now stays.
- After "Logs of this trace", the filter by id stays on for a newly typed query.
- Rows collapse white space, so the text as shown cannot be found again.
- An alert on logs may have no link to them, or a link to the wrong service.
- TraceQL's list shows a trace of 400 µs as 0, and no values of `select()`.

No fix was tried for the last four.

**Test.** web/test/open-bugs.js shows the white space.
