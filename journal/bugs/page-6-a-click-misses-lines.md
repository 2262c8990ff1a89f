# page-6: clicking a value misses matching lines

Status: fixed

**Found by** a model that compared the web page with the API. With `env=prod` as a label, as metadata and in JSON, a click gave 2 lines of 4.

**Cause.** The filter went into the selector if the lines in sight had it as a label.

**Fix.** It goes at the query's end. Only `service_name`, which every stream has, goes into the selector.

**Test.** In web/test: "a click on a value keeps the lines that have it as a label, as metadata or in their text".

**Cost.** Such a query may read more streams.
