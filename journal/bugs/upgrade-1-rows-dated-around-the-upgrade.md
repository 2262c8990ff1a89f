# upgrade-1: rows that are dated before the upgrade to format 5 keep their old labels

Status: limit

**Found by** the design of the fixes for [public-4 and public-9](public-4-what-a-decoder-overwrote-or-misread.md).

**How it shows.** In a store that was upgraded, a point that is dated before the upgrade still loses an attribute such as `job`, and its reply says so. Such a line's level is read without the spellings of further loggers.
The other way round, a row may have been stored before the upgrade, be dated after it by a clock that is ahead, and be sent again. Such a point then counts in both its old and its new series. Such a line, or one without a time, counts once, but a filter may find it under either level. If a shipper sends it in another batch, it counts twice.

**Why no fix is possible.** An ingester reads no stored rows. It gets the same bytes whether or not the earlier release has stored them, so only the row's time says which labels its copy may have.

**Test.** `TestAPointFromBeforeTheUpgradeStaysInItsSeriesAndItsSenderIsTold` in internal/metrics/chunk.
