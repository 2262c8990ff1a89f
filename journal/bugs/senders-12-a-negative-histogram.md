# senders-12: one negative histogram kept a rule's other series from being recorded

Status: fixed

**Found by** a model that tested senders and connectors.

**How it showed.** A rule subtracted native histograms, and one instance had restarted.

**Cause.** One sample that could not be stored failed the whole result.

**Fix.** Only that sample is left out. The rule still shows as failing, and names the series.

**Test.** `TestANegativeHistogramKeepsNoOtherSeriesFromBeingRecorded`.

**Cost.** None.
