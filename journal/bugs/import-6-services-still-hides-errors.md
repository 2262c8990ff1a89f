# import-6: Services still shows about 0% errors for some failing services

Status: fixed

**Found by** a model that tested the fixes of the import, the client and the page. A health check in one HTTP metric hid the requests in another. The fix of page-9 also counted calls without a status as successes.

**Cause.** It took an instance's first metric, and divided the errors by all requests.

**Fix.** It takes the busiest, and divides by the requests of metrics that tell failures apart.

**Test.** In web/test: "all of a service's request metrics count, and no request twice".

**Cost.** A protocol's metrics are read twice if there are several.
