# RES-4: if a proxy refused a large batch of alerts, none was ever sent

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Of 300 alerts of 5 KB, none arrived, and neither did a later small one.

**Cause.** Batches were cut by count alone, and sending stopped at the first that failed.

**Fix.** A batch has at most 512 KiB. One that fails while an empty list is taken is halved, down to single alerts, and sending
goes on past those. A single alert that gets 413 is sent with short annotations.

**Tests.** `TestABatchThatIsTooLargeIsSentInParts`, `TestAlertsGetPastAProxyWithAnyLimit`.

**Cost.** One more request after each that fails.
