# TWR-2: senders that waited their turns left narrow links idle

Status: fixed

**Found by** a model that tested hand-overs by turns, in virtual time.

**How it showed.** Sixty senders offered just what six shared links can carry. Of 1,000 writes, 936 to 1,007 were acknowledged before [the turns](../surges.md), and 757 to 857 with them.

**Cause.** A flusher whose link is overbooked has room again after a time, and nothing announces that. Each waiting sender looked every 300 ms, so a crowd found it soon. With turns only the first looked.

**Fix.** The first sender waits until the link should have room.

**Test.** `TestSendersThatWaitTheirTurnsKeepNarrowLinksFull` now gives 950 to 1,003 in 36 runs. Looking every 100 ms, or when the link should be idle, gave under 900 in four runs of ten.

**Cost.** Where flushers are short of CPU after a loss, each byte is handed over 1.9 times in place of 1.7, and the p99 is 2.2 s in place of 1.9. Those are the means of 12 runs.
On the full links the median wait is still about 1.7 s, where it was 0.55 s without turns. The p99 is 4 s in both.
