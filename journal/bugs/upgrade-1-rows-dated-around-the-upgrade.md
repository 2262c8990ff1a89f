# upgrade-1: rows that are dated before the upgrade to format 5 keep their old labels

Status: limit

**Found by** the design of the fixes for [public-4 and public-9](public-4-what-a-decoder-overwrote-or-misread.md).

**How it shows.** In a store that was upgraded, a point that is dated before the upgrade still loses an attribute such as `job`, and its reply says so. Such a line's level is read without the spellings of further loggers.
The other way round, a row may have been stored before the upgrade, be dated after it by a clock that is ahead, and be sent again. Such a point then counts in both its old and its new series. Such a line, or one without a time, counts once, but a filter may find it under either level. If a shipper sends it in another batch, it counts twice.

**Fix.** The old labels now hold up to the newest date in any block of metrics or logs, if that is within a day, and for 10 minutes more, which covers the rows that are still in segments. Too late a date costs only what format 4 did anyway.
So a retry counts twice only if its clock is over a day ahead, or if no block shows that it is over 10 minutes ahead.

**Options that lost.** To read the segments would be exact, but each node that races to upgrade would decode the whole tail during the downtime. Without the bound of a day, one stray row of 2100 would keep the old labels for good.
To take the skew from each block's dates misses a small one: a sender that exports every minute and is 30 s ahead may have no block that ends after its arrival.

**Why the rest stays.** An ingester reads no stored rows. It gets the same bytes whether or not the earlier release has stored them, so only the row's time says which labels its copy may have.

**Test.** `TestAPointFromBeforeTheUpgradeStaysInItsSeriesAndItsSenderIsTold` in internal/metrics/chunk, and `TestARetryAcrossTheUpgradeCountsOnceThoughItsSendersClockIsAhead` in interop.
