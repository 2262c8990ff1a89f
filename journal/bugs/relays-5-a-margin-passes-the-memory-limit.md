# relays-5: a query over a pair, or across a restart, passes the memory limit

Status: partly fixed

**Found by** a model that tested senders and connectors. The [margins](../sender-rules.md) caused it.

**How it showed.** On a node of 512 MiB, `count` and an alert over 56,000 series of a healthy pair got 422. So did a `rate` of 20,000 series of deltas whose sender had restarted. 872a33df answered both.

**Cause.** Such series are read again with a margin, which multiplies the points that are held until their family ends. Each worker also held up to 8 MiB of those unpacked, and each series took 96 bytes between the reads.

**Fix.** A family that holds over 2,048 such series is read again in up to eight scans, each for a slice of them. There are only as many as the margin multiplies the range, so a long graph has one. A worker packs all but its first 16,384 points, and a series takes 32 bytes between the reads.
Slices alone did not mend the pair, since blocks give a family out in parts of fewer series than that.

**What is left.** On that node a query of a pair may have 68,000 series, up from 44,000, but 872a33df answered one of 76,000. Each figure is from one run, and they vary with how the blocks have been merged.
Run side by side on two cores, four times, this build answered 36,000 to all 56,000, and 872a33df 32,000 to 36,000.
The 32 bytes are part of the difference. The rest was not traced, and nothing more was tried. Undoing the margins would bring back wrong answers, which are worse than a refusal.

**Test.** `TestAMarginDoesNotMultiplyWhatALargeFamilyHolds`. The rest is `TestBugAMarginAddsNothingToWhatALargeFamilyHolds`.

**Cost.** A short query of such a family scans up to eight times where it scanned once, and more points are packed and unpacked. In one run, a `rate` of the 56,000 series took 1.6 to 2.5 s, with its margin, where 872a33df took 0.5.
