# page-9: Services shows 0% errors for a service that fails half its requests

Status: fixed

**Found by** a model that compared the web page with the API. A health check over HTTP hid a failing gRPC server, and one job hid another. From spans, a steady 10 a second read as 0.6 to 9.3.

**Cause.** Only a service's first request metric counted. The headline was the last step, whose rows were still on their way.

**Fix.** One query adds up the instances and the protocols. At each time it takes an instance's busiest metric of a protocol, since a counter and a histogram count the same requests. `error.type` without a status is a failure. The headline of a range that ends now leaves out the last 15 s of spans and lines.

**Test.** In web/test: "all of a service's request metrics count, and no request twice", and the one after it.

**Cost.** Quantiles of different histograms cannot be added, so the latency is the highest of them.
