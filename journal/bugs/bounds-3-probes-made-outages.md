# bounds-3: a node's own slow probes passed for outages

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** With `--flush-interval 5s` and a sound bucket, a recording rule waited for senders a fifth of the time. The fix of [waits-6](waits-6-a-quick-flap-silences-a-slow-group.md) caused it.

**Cause.** A probe that took over 2 s was a sign of trouble, though it worked, and so called for the next.

**Fix.** Only one that fails is a sign, or [one that takes 5 s](lasts-2-short-stalls-page-falsely.md).

With that interval, rules can still wait once, for 50 s, on a new store. Its first poll finds no ingester, and a slow first commit makes that an outage. So they did in 1 of 8 runs, and in 2 of 8 before there were probes.

**Test.** `TestCommitsThatTakeSecondsAreNoOutage`.

**Cost.** None.
