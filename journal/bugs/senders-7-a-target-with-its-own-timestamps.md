# senders-7: a healthy pair counts a fifth too many samples of a target that sets its own timestamps

Status: fixed

**Found by** a model that tested senders and connectors.

**How it showed.** Neither server had over 120 samples in an hour, and the pair had up to 147.

**Cause.** One of the shortest spacings was taken for the interval, so the longer ones looked like gaps.

**Fix.** The interval is the longest spacing that cannot span a missed scrape, judged by the median. Going up from the shortest spacing was tried first, and left 19 of 50 series wrong.
A spacing can still be as long as two by chance. One of 3,000 random hours had four samples too many, and the others three at most.

**Test.** `TestAPairCountsATargetThatSetsItsOwnTimestampsOnce`.

**Cost.** One missed scrape of such a target may not be filled. [Five rules for several senders](../sender-rules.md) has the figures.
