# ALE-23: a late cause that lasted paged again and again

Status: fixed

**Found by** whom was not recorded.

**How it showed.** One late sample made `max_over_time(recorded[30m]) > 5` page three times. Samples that kept coming 7 minutes late did the same to a plain threshold.

**Cause.** No evaluation sees such a cause, so its alert fires once and ends. A later replay of the same round found it still going on, and took the start of its own span for the alert's.

**Fix.** If a late alert is there from a replay's first evaluation, and has fired in the 12 hours before, the replay is made again from then on. The alert is left out if it has had no break.

**Tests.** `TestALateCauseThatLastsPagesOnceBesideAnEarlierAlert`, `TestAnAlertWhoseRowsKeepComingLatePagesOnce`, and "half an hour" in `TestLateRowsTripEachKindOfRuleOnce`. All failed before.

**Cost.** Two more queries for such a replay, one of them long. If they fail, the alert is sent. At first Alertmanager was shown only the part of the alert that the first replay found, which could be too short to page (ALE-26).
