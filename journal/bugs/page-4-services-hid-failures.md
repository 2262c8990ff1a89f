# page-4: Services showed no errors for services that failed

Status: fixed

**Found by** a model that used the web page through faults.

**How it showed.** A worker had a histogram for its health check, and consumer spans that all failed. Another service failed only in the first 10 of the chosen 15 minutes. Both showed 0%. And 0.2 errors a second ranked above 100.

**Cause.** Each service was measured by one source, over the last five minutes, and ranked by a share.

**Fix.** Spans are asked about every service. The share is the most failures of any source over the most requests of any, so traces that are sampled for their errors do not inflate it. A new column counts the failures of the whole range, and ranks the list.

**Test.** In web/test: "no failing service is hidden".

**Cost.** One more query for each source. It reads the whole range, so the other figures do not wait for it.
