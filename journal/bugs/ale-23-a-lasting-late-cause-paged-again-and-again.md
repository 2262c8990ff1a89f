# ALE-23: a late cause that lasted paged again and again

Status: open

**How it showed.** One late sample made `max_over_time(recorded[30m]) > 5` page three times. Samples that kept coming 7 minutes late did the same to a plain threshold.

**Cause.** No evaluation sees such a cause, so its alert fires once and ends. A later replay of the same round found it still going on, and took the start of its own span for the alert's.

**Way out.** To have a replay look further back for an alert that is there from its first evaluation.

**Test.** internal/rules: TestBugAnAlertWhoseRowsKeepComingLatePagesOnce.

**Meanwhile.** Set `query_offset` to the senders' lag.
