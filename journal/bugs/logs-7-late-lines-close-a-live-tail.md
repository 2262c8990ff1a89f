# logs-7: a few late lines close a live tail, and its cursor never works again

Status: fixed

**Found by** a model that tested logs and traces.

**How it showed.** A stream had 450,000 lines in an hour, and one push brought 120 late ones. The tail closed at its memory limit, and so did every tail that resumed from its cursor. A burst of 300,000 lines did the same.

**Cause.** To leave out lines that were sent again, a tail's step remembered all its own lines and all earlier lines of their times. It had lifted the bound on that table, trusting the follower to take a smaller step. But no step is smaller than a commit or an epoch.

**Fix.** The step's two scans keep the bound that queries have. They put off the lines that do not fit, and visit them again together, a stretch at a time, the earlier lines first. A stretch can now end among the lines of one time. The scan of earlier lines also gets the tail's hints.
A step also holds an entry for each of its groups, and for each earlier one that they span. If those do not fit, the follower now reads the step by parts of its keys.

**Test.** `TestALiveTailPassesLateLinesAndBurstsInLittleMemory` and `TestALiveTailPassesAStepWithMoreGroupsThanAScanCanHold` in internal/logs.

**Cost.** Such a step reads its lines twice. A tail that meets a limit which no division helps with tries some hundred smaller pages before it closes.
