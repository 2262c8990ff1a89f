# page-4: the form of traces answers "No traces" to a comparison

Status: fixed

**Found by** a model that compared the web page with the API. `code>=500` found nothing, and a number of 19 digits was taken for a trace's id.

**Cause.** The sign became a part of the key.

**Fix.** The form refuses a comparison and points to TraceQL. A long number goes to the box that finds anything.

**Test.** In web/test: "the form says that it cannot compare, and takes a long number for no trace".

**Cost.** A value with `<` or `>` needs quotes.
