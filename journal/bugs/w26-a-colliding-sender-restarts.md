# W26: a colliding sender that restarts counts twice for one interval

Status: limit

**Found by** reading the manual, which admitted it.

**How it shows.** Two processes write the same labels, and one is replaced by a third. `sum` counts three until the next point of the old one is due.

**Cause.** OTLP does not say that a process has ended.

**Why no fix is possible.** Processes a and b report every 20 s, last at 40 s. Process c first reports at 45 s.

1. c has replaced b. At 46 s the `sum` must be 2.
2. c has joined them, and b will report at 60 s. At 46 s the `sum` must be 3.

The requests are the same until 60 s. Even afterwards, nothing says whether b ended at 41 s or at 59 s.

**What Pail says.** Every answer that tells senders apart by `otel_sender_id`, without being asked to, warns that they share an instance. The numbers are unchanged.

**Test.** `TestBugACollidingSenderThatRestartsCountsOnce` in cmd/pail.
