# rules-5: after an outage, rules paged and resolved for the rows that it had held up

Status: partly fixed

**Found by** a model that tested rules and alerts.

**How it showed.** The only node was stopped for a minute. An alert on absent samples paged the moment that it was back, though Prometheus then sent every scrape.

**Cause.** Missed evaluations were made at once, before any sender could have retried.

**Fix.** A node notes when the store may have taken no writes (`outage.go`). The signs are 5 s of failed or stalled calls with no commit between them, a pause, a roster with no ingester, and a start that finds a group overdue or no other ingester. Senders then get as long again, up to 50 s.
Meanwhile a rule owes each evaluation that would record a sample, end an alert, or start one that missing rows could explain. An alert that stored rows prove fires at once.
Lateness alone was rejected as the sign, since a slow group is always late. A sender that waits over 50 s to retry is late as any other.

**Test.** `TestRowsThatAnOutageHeldUpNeitherStartNorEndAnAlert` and `TestAStoreThatStaysSlowHoldsNoAlertUpForGood`.

**Cost.** After an outage, recording rules, their readers, gauges with `for` and alerts on absence come up to 50 s later, and show as failing until then. So they do on a node that alone was paused or cut off. An alert whose rows are missing holds up no other of its rule that stored rows prove, unless it is pending (`TestAnAlertWhoseRowsAreHeldUpHoldsUpNoOtherOfItsRule`). It is then kept, so it can last longer by the outage and the wait.

**What is left.** A gauge with `for`, a ratio or a reader of recorded series waits even if its own sender has retried (`TestBugAnOutageHoldsUpNoAlertWhoseRowsHaveCome`). A node that starts beside another, and has no group that was due meanwhile, does not wait (`TestBugNodesThatStartTogetherWaitForSenders`).

**Why no fix is possible.** This holds for rules that join or aggregate series. The stored rows are the same whether a sender has died or is about to retry, and only one of those should page. For a gauge with `for`, and for the node that does not wait, no fix was tried.
