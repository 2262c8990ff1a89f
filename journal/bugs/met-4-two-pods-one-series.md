# MET-4: OTLP points of two pods became one sample, and the reply said that all was stored

Status: limit

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Two resources differed in `k8s.pod.name` and had no `service.instance.id`. They reported deltas of 3 and 4 in one millisecond, and the sum was 4.

**Cause.** Prometheus's translation makes labels only of the service's name, namespace and instance id. Both points got the same labels, and a series keeps one sample for a timestamp.

**Fix.** A resource without an id, but with other attributes, gets a hash of those as its `instance`. The hash depends on nothing but the attributes, in any order,
so it holds across requests, nodes and restarts. A resource with an id keeps the labels that Prometheus gives it.
Points of one request that still become one sample are counted as rejected, with a reason.

**Tests.** `TestOTLPPointsOfTwoResourcesAreBothKeptOrReported`, `TestAResourceWithoutAnIDGetsTheSameOneInEveryRequest` and `TestOTLPPointsThatBecomeOneSampleAreReported`
fail without the fix. The request in `TestOTLPIsNamedAsPrometheusNamesIt` had no id, and was given one.

**Cost.** The series of senders without an id gain a label once, at the upgrade, and again begin anew whenever an attribute such as `process.pid` changes. That counts
towards a tenant's series limit. A write of such a sender that an old node stored, and that is retried on a new one, is stored under both names.
A delta that one request holds twice is reported as rejected, since nothing tells it from the equal delta of a second sender.

**What was not used.** Setting `service.instance.id` before translating makes the translator overwrite a point's own `instance` attribute, which merges other points.

**What no fix can do.** Two senders with the same id, or with equal resources, send in separate requests what looks like one sender's retry. The same holds for two scopes of one sender
with the same metric. Only labels that Prometheus does not give could tell those apart.

**Tried against the fix.** 30,000 random requests of senders with an id gave the same samples, exemplars and metadata as Prometheus's translation of the whole request.
The one exception was a sender's own metric named `target_info` that clashed with its resource's, which the reply reports.

**What is left.** Processes with equal resources are still one series, and answers warn where they notice.
Telling their counters apart by their start times was built, and [undone](samples-3-telling-counters-apart-by-their-starts.md).
Test: `TestBugGaugesOfTwoProcessesWithEqualResourcesBothCount`.

**Why no fix is possible.** Two processes with equal resources each export a gauge of 1 every 10 s, 3 s apart, and their `sum` must be 2.
One process exports it every 10 s and also after a job that ends 3 s later, and its `sum` must be 1. The requests are the same.
