# rules-3: a rule counted a recorded series with a replica label three times

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** A rule recorded 10 for each server of a pair. A later rule of the group got a sum of 30, where a query gave 10.

**Cause.** A pass's own samples were added after the stored servers had been joined into one series.

**Fix.** The overlay selects the servers apart, adds its samples, and has package `sources` join the result.

**Test.** `TestARuleReadsWhatItsGroupRecordsOfAPairOnce`.

**Cost.** What a rule reads of its own group's series is decoded once more.
