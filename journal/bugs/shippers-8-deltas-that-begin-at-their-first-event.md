# shippers-8: `irate` is too high for deltas that begin at their first event

Status: fixed

**Found by** a model that tested senders and connectors.

**How it showed.** The SDK for Node.js exported every 3 s, and counted an event every 6.5 s. `irate` was up to 25.6, where its cumulative counter gave 0 or 0.33. `rate` and `increase` were right.

**Cause.** `irate` divides the last delta by the interval that it claims, and these claim only the time since their first event.

**Why no fix is possible.** A delta of 60 for one second comes every minute.

1. The sender exports every minute, and begins each delta at its first event. Its cumulative counter would have an `irate` of 1.
2. The sender exports every second, and leaves out the intervals in which nothing happened. Its cumulative counter would then have an `irate` of 60.

The points are the same. Use `rate`.

**Fix.** The argument above was wrong in its choice of a reference. PromQL defines `irate` by the last two points, which gives 1 in both histories. So a delta now stands for the time since the one before it in the window, if it claims less.
A window with one delta still goes by what that claims.

**Test.** `TestTheInstantRateOfDeltasThatBeginAtTheirFirstEventIsTrue`.
