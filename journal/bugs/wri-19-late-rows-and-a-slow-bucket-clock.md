# WRI-19: rows older than the retention go early if nodes started while the bucket's clock was behind

Status: open

**How it showed.** The bucket's clock was 35 days behind, the node was restarted, and a line 33 days old was acknowledged. 75 minutes after the clock was put right, the line was gone.
The same happened when no node had run for those 35 days. Rows whose own timestamps are within the retention are not affected, and 6aee70d lost all such late rows (WRI-7).

**Cause.** A node that starts has only two clocks, and dates arrivals by the bucket's. So late rows are kept for less than the retention, by as much as that clock was behind.

**Test.** lab/sim: TestBugLateRowsAreKeptByANodeThatStartsWhileTheBucketsClockIsBehind.

**Ways out, neither tried.** Arrival could go by the later of the two clocks. But merges go by it too, so one node with a fast clock would hold up merges and expiry for as long as it was ahead.
The checkpoint could carry the steady clock while the bucket's is behind it. That would cover the restart, but not the outage.

**Meanwhile.** Lengthen the retention to cover a backfill's timestamps before sending it.
