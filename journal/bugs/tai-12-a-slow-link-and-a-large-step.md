# TAI-12: on a slow link a live tail never got past one large step, and `Follow` said nothing

Status: fixed

**Found by** a tester of the clients, on real processes.

**How it showed.** `pail logs --follow` ran over a link of 4 Mbit/s, and one write brought 40,000 lines of 500 bytes. After 150 s it had printed none of them, nor an error,
and had downloaded 70 MB on five connections. So it went with 8,000 lines at 1 Mbit/s. That breaks P50 and P55.

**Cause.** Deadlines ignored progress. The node gave all the messages of a poll 30 s. Both sides hung up on a late pong, though it was only queued behind lines.
`Follow` then threw away the lines that had no cursor yet, and asked for the same step without end.

**Fix.** The node sends 256 KiB, pings, and goes on at the pong. A client has 30 s for each such window, so nothing waits behind megabytes. `Follow` takes any byte for a sign of life.
If five connections in a row end before it has got further, and `RetryFor` has passed, it returns an error. It tries another node after each.

Since one poll may now take very long to send, two things are checked after each window. A revoked credential ends the tail.
So does memory that others need: the tail closes with status 1013 once anything but its tenant's tails has waited for memory during 30 s of one poll's windows.

**Of the same kind.**

- A commit that took over 30 s to read was polled for ever, in silence. After such a failure it now gets the two minutes of any query, whose limit then applies.
- A resumed tail whose first step took over 30 s got 503, and began with the same step at each try. It now opens, and goes on with smaller steps.
- The client gave a write 20 s and a read 130 s, even while their bytes moved. Those times now begin anew with each piece. The node's limits on a request stand.

**Tests.** These failed without the fix. In api/loki: `TestFollowGetsALargeStepThroughASlowLink`, which needs both the node's half and the client's, `TestFollowGetsPastCommitsThatTakeLongerThanAPollToRead`
and `TestAResumedTailGoesOnThoughItsFirstStepTakesTooLong`. In client: `TestFollowSaysSoIfNoConnectionGetsAnyFurther` and `TestAnAttemptLastsAsLongAsItsBytesMove`.
The other tests in `pace_test.go` and `progress_test.go` hold the other side: a client that has stopped, memory that others need, a revocation, and a node that hangs.
On a real node, the two cases above printed every line over one connection, within 50 s and 40 s. So did 4,000 lines at 160 kbit/s, within 110 s.

**Cost.** A tail sends at most 256 KiB in a round trip, which is 2.6 MB/s at 100 ms. A client that answers no pings is dropped at the first window's end, and not only when idle.
A link must carry 256 KiB in 30 s. A slow tail keeps its poll's memory for longer, so its tenant's other tails may wait. Other work may wait for up to a minute, where it was 30 s.
A hung read of one commit may keep a tail's turn for two minutes. No format changed.

**Not chosen.** A deadline for each message would not have been enough. One message may have megabytes, and the websocket library closes the connection if it cannot write a ping or a pong into a full socket within 5 s.

## The first fix held up the tenant's own queries

**Found by** a tester of that fix, on real processes. On a node of 512 MiB, six tails at 40 kB/s each and two writes of 20,000 lines made a query of 5,000 lines take two minutes, or get 503. It had taken 5 s at most.

**Cause.** A tenant's tails and queries had one account, whose waits end in order. The tails that were sending filled it, a further tail's poll waited, and the queries queued behind that. A tail gave way only to other tenants.

**Fix.** A tenant's tails pay from a share of their own, as its rules do (`sched.TailsOf`). So no query queues behind them, and they give way to their tenant's queries as to another's.
They still do not give way to each other, since they could then end each other in turn, and none finish.

**Tests.** These failed without it: `TestAQueryDoesNotQueueBehindTheSlowTailsOfItsTenant` and `TestASlowTailGivesWayToAllThatWaitForMemoryButItsTenantsTails`.
The second replaces a test which required a tail to keep its tenant's query waiting. It now requires that of the tenant's tails.
On a real node with the six tails, the slowest query took under a second.

**Cost.** A tenant that both tails and queries has two shares of the cores and memory. While slow tails fill theirs, a quick tail of that tenant on that node waits with any large step.
During an upgrade, an older node's error for the query size limit may call a tail's tenant `name/tails`.

**Not chosen.** Keeping the 30 s for a poll that only waited for memory, or ending tails for their tenant's queries in the one account, would still have held each query up for 30 s.

## The second fix hid the tails from back-pressure

**Found by** a review of that fix, by reading. It was not shown on real processes.

**Cause.** A query node has a tenant's writes slowed when indexing them crowds out that tenant's own reads. It looked for the tenant's name among the payers that wait, and a tail's was now `name/tails`.

**Fix.** It looks for both. cluster `TestWritesAreSlowedForTheTenantsOwnQueriesAndTailsAlone` failed without that.
