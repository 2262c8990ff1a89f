# shippers-1, shippers-2, shippers-3, shippers-12: an import from another Pail stored what a query shows

Status: fixed

**Found by** a model that tested senders and connectors.

- A sender that once overlapped its successor counted twice for five minutes at each edge of that window.
- A pair was imported as one series, so an `increase` of 600 became 902,091 at a failover.
- Colliding senders that wrote to both stores counted twice.
- A ratio was empty if only one of them had its numerator.

**Cause.** Remote read joins a pair, and labels OTLP senders only where they collide. The import stored those labels as ordinary ones.

**Fix.** It names the replica labels, and so gets each server. Where series differ only in the labels of senders, it asks for each sender of that instance, and writes it with `__otel_sender_id__` and `__otel_scope_name__`.
The decoder takes those for the series' source, as it does a replica label.

**Test.** `TestAnImportFromAnotherPailKeepsItsSendersApart` in cmd/pail.

**Cost.** A pair has twice the samples, and a window with such senders is read twice. What earlier imports stored stays as it is.
