# drills-4: PailSeriesRefused never fired for a job that runs less often than every 5 minutes

Status: fixed

**Found by** a model that tested the operator's tools, with a real Prometheus. A job lost 100 new series every 6 minutes, and the alert was pending for 285 s each time. 872a33df has the same rule.

**Cause.** The rule's window was as long as its `for`, so one refusal never lasted long enough.

**Fix.** The window is 15 minutes. The other rules of that shape have causes that repeat by themselves.

**Test.** `TestTheSeriesAlertFiresForOneRefusal` in deploy, seen to fail without the fix.

**Cost.** The alert ends ten minutes later. A node's counter begins with the tenant's first write to it, so a refusal before the next scrape shows only when it repeats.
