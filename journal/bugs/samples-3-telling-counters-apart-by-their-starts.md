# samples-3, samples-4: telling counters apart by their starts doubles sums and empties ratios

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** A counter that two collectors read with clocks 300 ms apart counted twice. One overlap at a restart emptied four hours of a counter divided by a gauge.

**Cause.** An attempt at MET-4 gave counters with equal resources a label for each start time. Gauges have no start, and got none.

**Fix.** It was undone. A tolerance would mend the first case, but nothing can give a gauge the same label.

**Test.** `TestOneCounterWithTwoStartsCountsOnce` and `TestARatioOutlastsAnOverlapOfProcessesWithEqualResources`.

**Cost.** MET-4 stays as it was.
