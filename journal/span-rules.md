# Rules in TraceQL, and counters of spans

**The problem.** Dashboards for Tempo's metrics generator apply `rate` to counters such as `traces_spanmetrics_calls_total`. TraceQL gives the spans of one step. Recording that under a counter's name would make each of those queries wrong.

## The dialect

An expression that is neither PromQL nor LogQL is tried as TraceQL. Its step is the group's interval, so evaluations tile the time, and replays and outages treat it as they treat LogQL. It has three things that TraceQL lacks: `offset`, the labels of span metrics, and cumulative buckets. Without the last two, the shipped file would need about nine `label_replace` and 30 more rules.

A range query fills a group's empty steps with zeros, and a query of one step has no such group. The zeros are dropped, so that a replay gives what the evaluation would have. A property test compares the two.

## The counters

| Option | Verdict |
|---|---|
| Count on arrival, as Tempo does | A retry would count twice, and it needs state in the ingesters |
| Count each commit's new spans, as live tail does | It is exact however late a span is, but a rule's result would no longer follow from its time, which the engine relies on |
| Add each interval to the rule's own last sample, behind a `query_offset` | The offset is both the dashboards' lag and the limit of lateness |
| Count the last 15 minutes at each evaluation | It scans each span 60 times |
| Count each interval after 30 s and again after 15 minutes, and add the difference | Chosen. It scans each span twice for each part, and needs nothing of the engine |

Each step reads the one before through a range of one interval, so an evaluation that fails adds nothing, where the usual lookback would add the last one again. A counter starts at 0, so `increase` sees a first error. The price is 48 intermediate series beside the 18 that dashboards read.

## Under load

`pail-lab demo --scale 0.003` sent 1,200 spans a second, with its metrics and logs, to one ingester and two query nodes on four shared cores, for 17 minutes. The stand-in had the profile `s3`, and each query node was killed once. This was one run.

| | Span metrics | Service graph |
|---|---|---|
| Combinations of labels | 282 | 126 |
| Evaluations, none of them missing | 67 | 68 |
| One evaluation, every 15 s, with both counts | 0.45 s | 0.77 s |
| The counter, which equalled the sum of its steps and never fell | 1,178,581 | 323,746 |
| Missed by the first count, because the generator sends some spans late | about 1% | about 2% |

For the 7 and 8 intervals that the run was long enough to count twice, the second count equalled a later TraceQL query exactly. The graph's queries hold whole traces, so their cost grows with the spans, and nothing was measured above this rate. A group that cannot keep up says so with `PailRuleBlind`.

## What was left out

A client's span cannot be grouped by its child's service, so there is no `_client_seconds`. Databases and virtual nodes were left out, since their names follow from lists of attributes that vary between Tempo's versions. All facts are from Tempo's documentation, and nothing was compared with a running Tempo. An edit that changes a group's interval can count the spans around it twice, or not at all.
