# MET-23: `info` gives colliding senders the attributes of one of them

Status: limit

**Found by** a model that tested the fixes to metrics. 872a33df has it too.

**How it showed.** Two pods had one `service.instance.id`. `info(heat)` had a series for each, and both had the same `k8s_pod_name`.

**Cause.** `info` matches by `job` and `instance` alone, and takes the `target_info` with the newest sample.

**Attempt.** A stored `target_info` names no sender, and a sender's id cannot be worked out from its labels. But it has samples at the first and last time of each request.
So each sender was given an `instance` of its own inside the call, and the `target_info` that shares the most times with its series. The marked test passed. Each row has 100 histories of two pods:

| The pods export | Right | Wrong | Refused |
|---|---|---|---|
| at their own moments, with one time for all instruments | 100 | 0 | 0 |
| on one clock, up to 2 ms late | 100 | 0 | 0 |
| at their own moments, with instruments that are read milliseconds apart | 0 | 100 | 0 |
| on one clock, in the same millisecond | 0 | 0 | 100 |

In the last case no times can tell, and `info` finds a duplicate. In the others the match is a guess from whichever times are in the query's range. So it was not kept.

**What is left to try.** New rows could store which resource a sender belongs to. That changes every OTLP series as it is stored, and does nothing for old rows. It was not built. Give each process its own instance id.

**What Pail does.** It refuses `info` of such senders with 422, and names their job and instance.

**Test.** `TestInfoRefusesSendersThatShareAnInstance`.
