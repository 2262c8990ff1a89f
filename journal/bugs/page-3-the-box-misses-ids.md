# page-3: the box finds nothing where the API finds the id

Status: fixed

**Found by** a model that compared the web page with the API. It missed trace ids of 64 bits or in upper case, the lines of a pasted `traceparent`, integers of 19 digits, and fields such as `traceID` in a quiet service.

**Cause.** It asked for one spelling, in the fields of the newest lines.

**Fix.** It asks for every spelling, takes the id out of a header or a pair, and always tries the usual names of ids.

**Test.** In web/test: "the box finds a trace's lines however the id is written or pasted".

**Cost.** Up to six more queries for each search.
