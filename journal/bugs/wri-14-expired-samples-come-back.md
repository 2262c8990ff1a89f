# WRI-14: samples that the retention had removed came back when it was lengthened

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** No block was left, and with the retention back at 30 days a query counted six series again.

**Cause.** The cache of recent samples kept them, and was hidden only by the present retention.

**Fix.** A replica of metrics is loaded again when a retention may have become longer.

**Test.** lab/sim: TestSamplesThatTheRetentionRemovedDoNotComeBack.

**Cost.** Lengthening any retention has every query node reload its cache of metrics, during which those queries are slower or get 503.
