# audit-4: a new series limit refused the established series of a metric that was too large to list

Status: fixed

**Found by** a model that tested limits. 872a33df has it too.

**How it showed.** A metric with 100 steady series got a label with a user's id, and 150,000 series. Under a new limit of 1,000, on a node of 1 GiB, every later sample of the steady ones got 400.

**Cause.** The keeper listed the stored series one metric at a time, and that one passed a query's memory.

**Fix.** After all the others, it lists such a metric by halves of its jobs, and then of one job's keys, until each part fits.

**Test.** lab/sim: `TestANewLimitRefusesNoEstablishedSeriesOfAMetricThatIsTooLargeToList`.

**Cost.** More reads when a limit is set against a flood, for 20 s at most. What is not listed by then is [K7](k7-established-series-are-refused-as-new.md).
