# rules-5: after an outage, rules paged and resolved for the rows that it had held up

Status: limit

**Found by** a model that tested rules and alerts.

**How it showed.** The only node was stopped for a minute. An alert on absent samples paged the moment that it was back, though Prometheus then sent every scrape.

**Cause.** Missed evaluations were made at once, before any sender could have retried.

**Fix.** A node notes when the store may have taken no writes (`outage.go`). The signs are 5 s of failed or stalled calls with no commit between them, a pause, a roster with no ingester, and a start that finds a group overdue or no other ingester. Senders then get as long again, up to 50 s.
Meanwhile a rule owes each evaluation that would record a sample, end an alert, or start one that missing rows could explain. An alert that stored rows prove fires at once.
Lateness alone was rejected as the sign, since a slow group is always late. A sender that waits over 50 s to retry is late as any other.

**Alerts that need not wait.** A rule waits as a whole, but an alert that stored rows prove goes on alone, and fires (`foreruns.go`).
At first the whole rule went on, and kept the alerts whose rows were missing. That made them longer, and [kept timers running](runbook-5-a-catch-up-kept-a-timer-running.md).

**Nodes that start together.** A new node also goes by the state of the quickest group, whichever node has that. And a state names three ingesters: if none of them is left, its group waits.

**A bound.** No evaluation [waits for over 6 minutes](waits-6-a-quick-flap-silences-a-slow-group.md).

**Test.** `TestRowsThatAnOutageHeldUpNeitherStartNorEndAnAlert`, `TestAnAlertWhoseRowsAreHeldUpHoldsUpNoOtherOfItsRule`, `TestAnAlertThatFiresAfterAnOutageMakesNoOtherLonger`, `TestNodesThatStartTogetherWaitThoughNoGroupIsOverdue` and `TestAStoreThatStaysSlowHoldsNoAlertUpForGood`.

**Cost.** After an outage, recording rules, their readers, gauges with `for` and alerts on absence come up to 50 s later, and show as failing until then. So they do on a node that alone was paused or cut off, and in a group within whose interval all ingesters were replaced.

**What is left.** A gauge with `for`, a ratio or a reader of recorded series waits even if its own sender has retried (`TestBugAnOutageHoldsUpNoAlertWhoseRowsHaveCome`). A sender that backs off for longer is late as any other.
The wait is bounded for an aggregate too (`TestAnOutageHoldsUpAnAggregateWhoseRowsHaveComeOnlyForTheSendersWait`). If only checkpoints stop, and the store takes writes, nothing waits (`TestASenderThatIsHeldUpWhileTheStoreTakesWritesPagesOnceAtMost`).

**Attempt.** A later sample of an alert's own series was taken as proof that the earlier ones had come. The marked test passed. But [the Collector retries out of order](waits-1-a-later-sample-proved-nothing.md), and false alerts paged.

**Why no fix is possible.** Take a gauge with a high sample before the outage and another after it. In one history the sender took none between, or only high ones, and the page is due. In the other it holds low ones, and is about to retry them. The stored rows are the same until it has.
