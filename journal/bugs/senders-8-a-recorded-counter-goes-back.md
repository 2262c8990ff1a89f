# senders-8: a rule records a pair's counter going back while one server lags

Status: limit

**Found by** a model that tested senders and connectors.

**How it showed.** The first server's samples came 12 s late, and a recorded counter fell once in each scrape.

**Cause.** The second server's newest sample was shown, and was left out again once the first one's older sample had come.

**Fix.** The newest sample of a counter is shown only if the first server is overdue by half a scrape.

**What is left.** When a server catches up after a longer lag, the counter can still go back once.

**Attempt.** The newest sample of a counter was always shown, whichever server had it. The marked test passed. But the last sample of a healthy pair's counter was then the second server's, and the random test of the first of the five rules failed.

**Why no fix is possible.** Server a's last sample is at 50 s, and b's, which is higher, at 60 s.

1. Both came on time. By the first rule the pair answers as a does, whose samples it has shown all along.
2. a's came late, after a had been overdue and b's had been shown. The counter must not go back, so the answer is b's.

The stored samples are the same, and an answer must not depend on when they came.

**Test.** `TestAPairsCounterDoesNotGoBackWhenALateSampleArrives`. The rest is `TestBugAPairsCounterDoesNotGoBackWhenAVeryLateSampleArrives`.

**Cost.** At a failover, a counter's total can be half a scrape older than before.
