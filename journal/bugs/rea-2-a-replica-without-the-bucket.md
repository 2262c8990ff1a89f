# REA-2, PRO-3: one query node that lost the bucket hung half of all reads of blocks, which then got 422

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A minute after one of two query nodes was cut from the bucket, 7 of 16 reads through the healthy node got 422 after two minutes.
With the whole bucket down, a token read got the same 422, which no client retries.

**Cause.** A scan's requests had no limit, so they were retried until the query ended. Its sign had told the caller never to hedge.
And `Reader.Read` called every timeout a passed limit.

**Fix.**

- A scan that lasts reports every second how much CPU it has used. If it has used none while its node's reads are overdue, the caller hedges.
  A node whose reads all hang holds back its sign, so its scans are hedged as soon as they are late.
- A scan's request to the bucket may take 20 s, plus time for its bytes. Waiting for another's read of the same block is bounded too.
- A query keeps a stopwatch of the time in which it computes, on any node. At the time limit it gets 422 only if that is nine tenths of its time.
  Waiting for the bucket, for memory or for a core does not count, nor does work that was lost to a restart or to a replica that failed. So those give 503.

**Tests.** lab/sim/bucketless_test.go, and internal/query/stopwatch_test.go. The run of the outside checker that showed PRO-3 was not repeated with this commit.

**Cost.** The protocol between nodes has a new field and two new outcomes, which are sent only to a caller that asks for them. While an upgrade is under way,
a query that is too costly for an old replica gets 503. A bucket that takes over 20 s for one read of a block now fails the query with 503.
A query that is too costly, and also loses 12 s to a fault or gets under a twentieth of a core, gets 503 until it is tried without that.

**Not taken.** A short limit alone would fail every read of a store that is merely slow: one of 10 s failed `TestHazard16AScanKeepsWhatItPinned`. To call every timeout retryable would have clients repeat a query that can never end.
