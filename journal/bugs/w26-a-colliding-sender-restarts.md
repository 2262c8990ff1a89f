# W26: a colliding sender that restarts counts twice for one interval

Status: open

**Found by** reading the manual, which admitted it.

**How it shows.** Two processes write the same labels, and one is replaced by a third. `sum` counts three until the next point of the old one is due.

**Cause.** OTLP does not say that a process has ended.

**Fix.** None is possible. A third process that starts beside the other two sends the same points until then, and needs the answer three.

**Test.** `TestBugACollidingSenderThatRestartsCountsOnce` in cmd/pail.
