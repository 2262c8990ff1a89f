# logs-4: series looks back one hour, not six

Status: fixed

**Found by** a model that tested logs and traces.

**How it showed.** Without times, a stream of two hours ago was among a label's values, and not among the series.

**Cause.** `series` shared its default with `detected_labels`.

**Fix.** It has that of the other listings.

**Test.** `TestSeriesLooksBackAsFarAsLabelsDo` in internal/api/loki.

**Cost.** None.
