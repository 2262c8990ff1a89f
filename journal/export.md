# Exporting at one snapshot, and importing once

Rows could leave Pail only through queries, which stop at 100,000 lines or two minutes, or by reading the bucket, which a tenant cannot.
Remote read streams, but carries no deltas, exemplars or metadata. Logs and traces could not be imported at all.

## One read, in pages

`GET /api/v1/export` is one read with `Streams`, as a long remote read is. So narrowing, deletions, limits, the audit and `pail queries` needed nothing new.
Each signal has a small pager: a list of parts that together make up the selection. A page that passes a limit divides its part, and a page that fails changes nothing.

| Signal | A part is | It is read by |
|---|---|---|
| logs | a stretch of time in some keys, or some groups of one nanosecond | the scan of a live tail, without a step |
| metrics | a stretch of time, and the series between two sets of labels | the pages of remote read, with each sender apart and its deltas still wrapped |
| traces | a stretch of time in some keys | TraceQL's sweep, with a new verb that keeps the spans |

The catalog's blocks say where to cut the time. They are only a hint: the stretches always make up the whole.

## Keeping the snapshot

Blocks of metrics and traces do not know which commit brought a row. So a snapshot exists only while replicas hold it, and a client cannot page by cursor.
Logs could be read as of a cursor, but rows from earlier formats have no origin, and it would have been a second mechanism.

| What ends a snapshot | What an export does |
|---|---|
| The time limit of 2 minutes | The limit begins anew with each round of scans, and each piece that the client takes |
| A hold runs out | Every 3 s the read sends each shard a scan without a body, which renews the hold for a minute |
| The sweeper, 45 s after a merge | The read counts as a running scan, for an hour at most, since those blocks may have deleted rows |
| A shard moves | The read stays with the node that has the hold, whose replica lives on while it is scanned |
| A node dies, a shard splits, a tail needs the memory | The other replica answers if no flush has passed the snapshot. Otherwise the export fails, and says so |

At first each page also asked every shard for nothing, to renew the holds. That failed four of six runs of the test with a slow reader:
in the one that I traced, the leader had moved a shard meanwhile, and the next page went to its new owners. A renewal by the clock also serves a client that pauses.

On a busy cluster the tails cannot hold a snapshot for hours. `--keep-going` lets the pager go on at a newer one. Its parts do not overlap, so no row is repeated, and none
is missed unless it is deleted. It is off, since a write that arrives meanwhile can then be half in the export. It does not survive the node that the client called.
Reading the newest rows first would have outrun most merges without sparing any blocks, but not those of a large tier.

Beside nodes of the build before, logs and metrics are exported, while spans and deltas are refused with an error.

## On real processes

An ingester and two query nodes took a write each second, while slow clients exported 100,000 lines. Then both query nodes were killed and replaced.
An export of 64 s that had ended before was whole. A plain one that was under way failed with the reason, and import refused its file. Two with `--keep-going` were whole, and one of them lasted over 4 minutes.
One whose own node was killed exited non-zero.

## Counting once

Samples and spans are known by their content. A delta goes through remote write with the reserved label `\xffdelta`, which has its interval and the fingerprint of its point.
An unknown field would have been shorter, but an earlier node would have stored deltas as plain samples, and it rejects this label.

A log line is known by its write, so an import's pushes depend only on the file. They have no key, so that lines with fine times also count once beside a shipper's copy.
Equal lines must then share a push, so a push ends between two times, and only the overflow of one time gets keys.
A part of an export would be cut into other pushes than the whole. That is why import reads a file twice, and writes nothing before it has seen the last line.

The property test found two faults. A label with a name in another script came back with an extra twin, and the description of a histogram of deltas was left out, since its type is `unknown`.
Narrowed readers of `/api/v1/metadata` had lacked it too.

What does not come back: the warning that two values were sent for one time, the payload of a NaN, and a description's job and date.
A value that is not UTF-8, under a name in another script, gains a second name for its `pail_base64`. Rows that expire during an export may be missing if a replica changes.

## Speed

One node with `--memory 1GiB` and the command shared three cores. The rows were in blocks on a local disk, and the node was restarted before each export. These are single runs on a busy machine.

| Rows | Export | The node's peak | Import | The command's peak, export and import |
|---|---|---|---|---|
| 200,000 lines | 1.1 s | 99 MiB | 1.3 s | 41 and 57 MiB |
| 2 million lines | 9.1 s | 190 MiB | 11.8 s | 42 and 65 MiB |
| 1.9 million samples | 0.5 s | 93 MiB | 1.0 s | 39 and 58 MiB |
| 19 million samples | 5.1 s | 302 MiB | 10.2 s | 39 and 61 MiB |
| 100,000 spans | 1.3 s | 109 MiB | 0.9 s | 40 and 57 MiB |
| 1 million spans | 13.3 s | 258 MiB | 7.1 s | 41 and 61 MiB |

The node's peak includes its caches, and merges that ran meanwhile. An export reads a page and then writes it, on little more than one core, and about half of that is JSON. To overlap the two could gain twofold at most, and was not tried.

The first version grew faster than its input, which only the larger run showed:

- Ten times the lines took 33 times as long, 45 s for 3 million. A page had a short time of all services, and a row group has a long time of few, so each was decoded many times. A full page now divides its keys between the services that it has seen.
- Ten times the samples took 40 times as long while they were in the tail. A stretch without bounds needed some 40 halvings to come to its rows, and each was a failed scan. It is now halved on a logarithmic scale of age. That took 24 million from 44 s to 17 s, which is still slower than from blocks.

## A second model's tests

Exports ran beside writes while query nodes were killed, paused and replaced, and while shards split. Each either said that it had failed, or had every earlier row once. An export of 2 million lines had as many as a query counted, and so had its import.
With 400 slow exports of eight tenants on a node of 1 GiB, another tenant's query took under 0.1 s, and the node peaked at 901 MiB. The exporting tenant's own queries can then time out.
Time still grows faster than the number of series: 40,000 of one sample each took 0.4 s of CPU, and 400,000 took 7.2 s, in single runs. The likely cause is that each page goes through more series than it returns.
The bugs are [export-1](bugs/export-1-an-export-outlives-its-credential.md), [export-2](bugs/export-2-a-broken-line-and-a-zero.md) and [export-5](bugs/export-5-a-slow-reader-is-cut-off.md).
