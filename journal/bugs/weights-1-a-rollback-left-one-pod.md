# weights-1: `helm rollback` took an autoscaled Deployment to one pod

Status: fixed

**Found by** a model that tested the fixes of metrics, live tails and the chart, on a real API server.

**Cause.** The attempt on [chart-1](chart-1-an-autoscaler-leaves-one-pod.md) put `replicas` in every revision but the first. No release had it.

**Fix.** That was undone.

**Test.** `TestAnUpgradeAndItsRollbackKeepThePodsOfAnAutoscaler` in interop.

**Cost.** chart-1 is open again.
