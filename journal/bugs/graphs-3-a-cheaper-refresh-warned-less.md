# graphs-3: a refresh without the overlap lost warnings that it had given before

Status: fixed

**Found by** a model that tested graphs, on real nodes of the builds before and after [the overlap was taken out](../cheap-graphs.md).

**How it showed.** A counter was silent for 255 to 345 s, and came back with a dip. The old build's refreshes of `sum(rate(a_total[1m]))` all warned of two senders, and the new build's lacked 87 of 90 warnings.
With two senders that began later and wrote every four minutes, it lacked 24 of 33.

**Cause.** A refresh read five minutes in all, where it had read six or more, and took each series that began in them for a new one.

**Fix.** The scan is done again from half an hour back if a series has fewer than five old samples in it, and its first ones could go on with a sign. That is so if they are far apart or under a second apart, or if a counter begins at over twenty times its first rise.
A counter that begins near zero costs nothing. A graph is also not kept while a counter ends with a small fall.

**Tests.** internal/metrics: TestAKeptGraphWarnsOfADipThatSpansASilence, TestAKeptGraphWarnsOfSlowSendersThatBothBeginLater, TestARefreshAfterLateRowsReadsNoFurtherBackThanASheetGoes.

**Cost.** Those refreshes cannot use sheets. [graphs-2](graphs-2-a-dip-after-a-silence.md) is what remains.
