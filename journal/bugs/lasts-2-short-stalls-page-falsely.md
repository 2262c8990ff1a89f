# lasts-2: stalls of puts of 9 s page for the rows that they held up

Status: limit

**Why it is a limit.** A window that is shorter than a stall needs a `query_offset` or a `for`, as it does in Prometheus.

**Found by** a model that tested the fixes to rules.

**How it showed.** The bucket held all puts for 9 s, three times, about 10 s apart. An alert on 6 s without a sample paged, without `pail_doubt`, in 12 of 12 runs. So it does in 872a33df.

**Cause.** Since the fix of [bounds-3](bounds-3-probes-made-outages.md), a probe that sat a stall out showed that the store worked, and so hid the other signs.

**Fix.** A probe that takes 5 s or more is a sign again.

**What is left.** It still paged in 3 of 6 runs, as before that fix. One cause is that a stall in which no call fails does not lengthen the wait for the one before, so that a slow store holds no rule up for good. No fix was tried.

**Test.** `TestAStallThatAProbeSitsOutIsAnOutage`, and `TestBugStallsThatFollowEachOtherStartNoAlert` for the rest.

**Cost.** While every commit takes 5 s or more, probes keep themselves going.
