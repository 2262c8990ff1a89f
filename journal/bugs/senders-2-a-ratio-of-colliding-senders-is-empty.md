# senders-2: a ratio of two metrics of colliding senders is empty

Status: fixed

**Found by** a model that tested senders and connectors.

**How it showed.** Only one of two processes had errors, so only its requests got `otel_sender_id`, and the ratio matched nothing. Two scopes' histograms with different bounds were torn apart in the same way.

**Cause.** Each series decided alone whether to show the label.

**Fix.** A query that matches series by all their labels, and meets some with such a label and some without, selects again. It names the senders that it has seen, and those get their label on every series. It does so with matchers that every series passes, so older nodes answer as before.
Showing the label on all series from OTLP would have changed the labels of other services' alerts.

**Test.** `TestASenderHasTheSameLabelsOnBothSidesOfAnOperator` and `TestTheBucketsOfAScopeStayTogether`.

**Cost.** Such a query is evaluated three or four times, at last by the engine and without aggregating at the shards. So it meets the limit of memory much sooner. See also [samples-1](samples-1-a-collision-parts-other-partners.md).
