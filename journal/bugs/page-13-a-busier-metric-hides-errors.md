# page-13: a busier metric without a status hides a service's errors

Status: fixed

**Found by** a model that read the page's code.

**How it showed.** A service had a histogram without a status at 12 requests a second, and a counter at 10 of which half got 500. Services showed no errors for it.

**Cause.** The page took each instance's busiest metric for the rate and for the errors alike.

**Fix.** The errors come from the metric that has the most requests with an outcome.

**Test.** web/test/services.js.

**Cost.** One more query, where one protocol has several metrics.
