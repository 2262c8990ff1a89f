# page-7: a restart loses the reader's place, and smaller faults of the page

Status: fixed

**Found by** a model that compared the web page with the API.

- In the live view, an error took the place of all lines, and closed the open one. The list now stays.
- After "Logs of this trace", the filter by id stayed on for a newly typed query. A new query now ends it.
- Rows and fields collapsed white space, so the text as shown could not be found again. They keep it, and a row shows a line break as `↵`.
- An alert on logs had no link to them if no label named a service. It now links to its rule's query of lines. Where `service` and `job` name two services, the links go to the one that has logs or traces.
- TraceQL's list showed a trace of 400 µs as 0, since Tempo's API has whole milliseconds. It says "< 1 ms", and shows what `select()` gives for three spans of each trace.
- An id of 64 bits that was padded to 128 was not found in the text of lines. The padding is now left out.

**Test.** One for each, in web/test/logs.js, live.js, operating.js and traces.js.

**Cost.** A view whose labels leave the service in doubt also asks for the list of services.
