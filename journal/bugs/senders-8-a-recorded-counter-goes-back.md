# senders-8: a rule records a pair's counter going back while one server lags

Status: partly fixed

**Found by** a model that tested senders and connectors.

**How it showed.** The first server's samples came 12 s late, and a recorded counter fell once in each scrape.

**Cause.** The second server's newest sample was shown, and was left out again once the first one's older sample had come.

**Fix.** The newest sample of a counter is shown only if the first server is overdue by half a scrape.

**What is left.** When a server catches up after a longer lag, the counter can still go back once.

**Not tried.** While server a is overdue, nothing says whether it is dead or late, so b's newer sample must be shown. When a's older one comes, the rows are those of a pair that missed nothing.
Always showing the newest sample of either server would keep the counter from going back. The cost is the first of the five rules: a healthy pair would no longer answer as one server.

**Test.** `TestAPairsCounterDoesNotGoBackWhenALateSampleArrives`. The rest is `TestBugAPairsCounterDoesNotGoBackWhenAVeryLateSampleArrives`.

**Cost.** At a failover, a counter's total can be half a scrape older than before.
