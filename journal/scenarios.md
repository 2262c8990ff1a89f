# Measuring an incident

## The problem

What was known of a lost zone, a flood or a wide search came from runs by hand, each read off a timeline in its own way. Six scenarios were to give one
verdict each, for any version, both on one machine and on a cluster whose nodes something else starts and kills.

## An operation counts where it was due

The timeline counts an operation where it ends. While every query node is away, nothing ends, so those windows look empty, and the slow ones appear up to 30 s
later, when all is well again. That cannot time a recovery against a target of 10 or 15 s. So a scenario keeps each second's latencies by the time at which they were due.
The recovery slides its 10 s by one second. The worst p99 uses consecutive windows, as the timeline does, so that the two can be compared.

A write that is due just before a kill is still in flight when it comes. So the steady minute ends a second early.

## Deaths are observed, not reported

The benchmark could have been told when the nodes were killed. But then a kill that missed would pass. It pings the nodes instead, and knows a new process by its start time,
which also tells a dead node from a slow one. Launched nodes go through the same check.

A node's own start time is its machine's boot time, cut to a second, plus its ticks. In the first runs that put successors a second too early. For launched nodes the launcher's
time is used. For others the error stays, and counts against Pail.

I first reported each node's `GOMAXPROCS` as its cores. Nodes on four cores said eight, since Pail raises it. That figure is gone.

## More load than the fleet's

| Way | Why not |
|---|---|
| A larger `--scale` for each step | It is another fleet, so each step would need a store aged anew |
| The same writes several times | A repeat counts once, so it costs the query nodes less than a real write |
| Other tenants | Fairness between tenants would shield the measured one, and the overload would not be its own |

So the extra writes come from copies of the fleet in the same tenant, under other names. The extra queries ask about the original, since a copy has no past and would be cheap to read.
Nothing reads the copies back. The nodes cannot tell them from the original, whose writes are all checked.

A capacity that is found too low makes the target easy. So the steps are only 15% apart, the search ends only after two slow steps, and a generator that runs late fails the run.
The first real search, at scale 0.012 with steps of 5 s, needed the second of those: its p99s were 495, 3,621, 985 and 9,388 ms.

Reads and writes used to share one bound on what is in flight. In an overload, waiting writes would have filled it, and the generator would have dropped the reads that it was to measure. Each has its own now.

## Carrying a fleet on

Hours of scenarios on one cluster need a history that outlives the generator. Saving its whole ledger would go wrong whenever the generator is killed. But a write counts once however often it is
sent. So the file says only up to which second all was acknowledged, and which writes were given up, and the next run sends the rest again. Any older file is then right too.

Log lines count once only within an equal write, and ageing joins 15 s into one request. So a gap's logs go second by second.
