# MET-23: `info` gives colliding senders the attributes of one of them

Status: open

**Found by** a model that tested the fixes to metrics. 872a33df has it too.

**How it showed.** Two pods had one `service.instance.id`. `info(heat)` had a series for each, and both had the same `k8s_pod_name`.

**Cause.** `info` matches by `job` and `instance` alone, and takes the `target_info` with the newest sample.

**Why no fix is possible.** P47 conflicts with itself here. It promises Prometheus's answers, and Prometheus defines `info` so, for any series that share those two labels. It also promises to keep colliding senders apart.
Matching by the sender instead was not tried. The stored `target_info` names no sender, and a sender's id is a hash that also covers its scope, so that could help only new rows. Give each process its own instance id.

**Test.** `TestBugInfoGivesEachCollidingSenderItsOwnAttributes`.
