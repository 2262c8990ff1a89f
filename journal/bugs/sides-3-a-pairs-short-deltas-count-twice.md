# sides-3: a healthy pair's short deltas count twice

Status: limit

**Found by** a model that tested the fix of [MET-26](met-26-a-pair-loses-deltas-at-a-failover.md), which caused it.

**How it showed.** Each server made its own deltas, which began at their first event, and one was 4 s behind. `increase` was 1,200 for 600.

**Cause.** Intervals that do not overlap were taken to hold different events. On two clocks they need not.

**Fix.** That counts only if both servers have sent one and the same delta within four minutes, or the two deltas are further apart than that.

**Why it is back.** That fix lost the deltas of [sides-5](sides-5-deltas-through-either-server.md), with no warning. One sender whose short deltas take the two ways by turns sends the same points as this pair. Now [deltas go by their intervals](../sender-rules.md#deltas-go-by-their-intervals), so this pair counts twice, and the answer warns of it.

**Why that is not undone.** It would trade this answer, which warns and has a way around, for two that were wrong in silence: sides-5, and [sides-2](sides-2-a-delta-over-failed-scrapes-counts-twice.md), which only a failed scrape brings about. Equal values on both ways are no evidence, since sparse deltas are mostly 1.

**Test.** `TestAnAnswerWarnsIfAPairsDeltasMayBeTheSameEventsOrNot`. `TestBugAPairWhoseOwnDeltasAreShortCountsOnce` is marked.

**Cost.** One more pass over a pair's deltas. It was not measured.
