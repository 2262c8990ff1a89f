# rules-5: after an outage, rules paged and resolved for the rows that it had held up

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** The only node was stopped for a minute. An alert on absent samples paged the moment that it was back, though Prometheus then sent every scrape.

**Cause.** Missed evaluations were made at once, before any sender could have retried.

**Fix.** A node notes when the store may have taken no writes (`outage.go`). The signs are 5 s of failed or stalled calls with no commit between them, a pause, a roster with no ingester, and a start that finds a group overdue or no other ingester. Senders then get as long again, up to 50 s.
Meanwhile a rule owes each evaluation that would record a sample, end an alert, or start one that missing rows could explain. An alert that stored rows prove fires at once.
Lateness alone was rejected as the sign, since a slow group is always late. A sender that waits over 50 s to retry is late as any other.

**Test.** `TestRowsThatAnOutageHeldUpNeitherStartNorEndAnAlert` and `TestAStoreThatStaysSlowHoldsNoAlertUpForGood`.

**Cost.** After an outage, recording rules, their readers, gauges with `for` and alerts on absence come up to 50 s later, and show as failing until then. So they do on a node that alone was paused or cut off. An alert that ends just as stored rows start another of its rule lasts one evaluation longer.
