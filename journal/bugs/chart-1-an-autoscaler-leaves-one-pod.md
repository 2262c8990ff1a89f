# chart-1: turning an autoscaler on stops all pods but one

Status: fixed

**Found by** a model that read the chart against Kubernetes's manual.

**How it showed.** On a real API server, a `helm upgrade` that set `query.maxReplicas` took a Deployment from 5 replicas to 1, whatever its budget.

**Cause.** The chart left `replicas` out for an autoscaled Deployment, and a field that goes away gets its default.

**Fix.** If the Deployment exists, the chart gives it the number that it has.

The same reader saw that Azure's workload identity, which docs/clouds.md offers, needs a label on the pod. The chart now takes `podLabels`. That was not run on Azure.

**Test.** `TestAnUpgradeOfTheHelmChartStopsNoPodThatAnAutoscalerIsToManage` in interop, seen to fail without the fix.

**Cost.** If the autoscaler acts in the moment between Helm's read and its write, Helm 4 should report a conflict, and the upgrade must be run again. `helm template` cannot read the cluster, so it still leaves the field out.
