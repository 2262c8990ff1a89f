# chart-1: turning an autoscaler on stops all pods but one

Status: open

**Found by** a model that read the chart against Kubernetes's manual.

**How it shows.** On a real API server, a `helm upgrade` that set `query.maxReplicas` took a Deployment from 5 replicas to 1, whatever its budget.

**Cause.** The chart leaves `replicas` out for an autoscaled Deployment, and a field that goes away gets its default.

**Attempt.** If the Deployment existed, the chart gave it the number that it had, by Helm's `lookup`. That passed the test, but a model that tested the fix found worse (weights-1).
Each revision then holds a number, or none. With the default values, `helm rollback` took 12 replicas to 1, put an old count back, or failed on a conflict. So the fix was undone.

The first reader also saw that Azure's workload identity, which docs/clouds.md offers, needs a label on the pod. The chart now takes `podLabels`. That was not run on Azure.

**Test.** `TestBugTurningAnAutoscalerOnStopsNoPod` in interop. `TestAnUpgradeAndItsRollbackKeepThePodsOfAnAutoscaler` guards against weights-1.
