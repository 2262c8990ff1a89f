# senders-8: a rule records a pair's counter going back while one server lags

Status: partly fixed

**Found by** a model that tested senders and connectors.

**How it showed.** The first server's samples came 12 s late, and a recorded counter fell once in each scrape.

**Cause.** The second server's newest sample was shown, and was left out again once the first one's older sample had come.

**Fix.** The newest sample of a counter is shown only if the first server is overdue by half a scrape.

**What is left.** When a server catches up after a longer lag, the counter can still go back once.

**Why no fix is possible.** Server a's last sample is overdue, and b has a newer one.

1. a is dead. P116 wants b's sample shown, or there is a gap.
2. a is only late, and its next sample is older and lower than b's. Once it has come, the store is that of a pair that missed nothing, which must answer as one server, with a's sample. So b's should never have been shown.

Showing b's from then on would take a record of what was once answered. The rows are the same whether a was late or not.

**Test.** `TestAPairsCounterDoesNotGoBackWhenALateSampleArrives`. The rest is `TestBugAPairsCounterDoesNotGoBackWhenAVeryLateSampleArrives`.

**Cost.** At a failover, a counter's total can be half a scrape older than before.
