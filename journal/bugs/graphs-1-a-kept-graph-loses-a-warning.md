# graphs-1: a graph that was asked for again lost the warning about two senders

Status: fixed

**Found by** a model that compared refreshed graphs with ones that were computed anew.

**How it showed.** Two senders wrote to one counter, each every five minutes. A new graph of `sum(rate(a_total[5m]))` warned of them, and a dashboard that had been open before never did.
The same held for a series whose last four samples came in pairs, once the earlier ones had left the graph.

**Cause.** A refresh read five minutes more than its new steps needed, and took the absence of a warning there for that of the whole span. But a saw shows only after six teeth, and a series that is cut short is judged more strictly.

**Fix.** A graph is kept only while no series has the first sign of two senders, which takes six samples at most. A refresh reads back five spacings of the graph's slowest series, and computes the whole span if it finds such a sign.
See [the journal of graphs](../cheap-graphs.md).

**Tests.** internal/metrics: TestAKeptGraphWarnsOfSlowSendersThatTakeTurns, TestAKeptGraphWarnsOfTheLastSamplesOfASeriesThatLeavesIt, TestARefreshedGraphIsTheOneThatIsComputedAnew.

**Cost.** A graph is not kept while one of its counters has two resets within five samples, each from higher up. [graphs-2](graphs-2-a-dip-after-a-silence.md) is what remains.
