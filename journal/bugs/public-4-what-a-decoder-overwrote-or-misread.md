# public-4, public-9, public-10, page-6: an attribute is overwritten, a level is misread, a name is unreadable, and a wrong histogram is taken

Status: fixed

**Found by** a model that rebuilt the public reports of similar databases. A model that tested the page found page-6.

**How it showed.** Two counters of one worker with the attributes `job="invoices"` (7) and `job="reminders"` (2) summed to 7. A line with the level `SEVERE` and the word "info" was `info`. The attributes `名前` and `имя` became `__` and `___`. A histogram of 10 with the buckets 9, 10, 10, 10 was acknowledged, and had a wrong median.

**Cause.** Prometheus's translator sets `job`, `instance`, `le`, `quantile` and `__name__` over a point's own. Levels and names were read as Loki documents them. Only the number of buckets was checked.

**Fix.** Such an attribute gets the prefix `exported_`. The levels of common loggers are read. A name in another script is stored beside the cleaned one, and LogQL can spell it. A histogram whose buckets hold more than its count is rejected. None changes what identifies a write: see [the journal](../read-back-as-sent.md), and [the limit](upgrade-1-rows-dated-around-the-upgrade.md) that this leaves.

**Tests.** `TestAnAttributeThatALabelWouldOverwriteIsKeptUnderAnotherName` and `TestAHistogramsBucketsAreKeptOrReported` in internal/metrics/chunk. `TestNamesInOtherScriptsAreReadable` and `TestTheLevelOfACommonLoggerCountsForLinesSinceTheUpgrade` in internal/logs.

**Cost.** Points with such an attribute begin new series at the upgrade. A value under a name in another script is stored twice.
