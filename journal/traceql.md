# TraceQL

Traces could be found by id or by exact tags, and someone who comes from Tempo has dashboards and habits in TraceQL.
The language and its API were built from Tempo's documentation. No Tempo was run, so where that is silent the choice is ours,
and [docs/traceql.md](../docs/traceql.md) states it.

## Where a query runs

A trace lies in one shard, so each shard evaluates the whole query and replies with summaries, or with cells of a metric that add up.
A query that only filters is evaluated span by span as the row groups are read. Any other first sweeps for the ids of traces that have a span which
it could yield, and then looks those up in batches, since a trace's spans may lie in any block and in the tail.

The sweep uses only conditions on the yielded spans. To narrow `{A} >> {B}` by `A` too, it would have to know that `A` starts inside
the window, and a parent often starts before it.

Metrics and lists of values now go [by columns](spans-on-columns.md), and what follows is the plain way that they are tested against.

## Counting once without reading every column

A span's identity is all of its content, and a retry may stay in two blocks. The options were:

| Option | Why not |
|---|---|
| Read all columns and hash them | A count over 90,000 spans, each with one random attribute of 170 bytes, reads 5.6 MB with that attribute and 0.32 MB without |
| Take trace id and span id for the identity | Two spans may share an id, and the count would then differ from the trace as it is shown |
| Hash only what was read | The count would depend on which columns the query names |

The choice is to hash what was read, and to read all columns only for the traces in which such a hash comes twice. Equal spans start at the
same time, and a sweep goes newest first, so it forgets each minute's hashes once it has passed that minute.

## What it costs

`BenchmarkTraceQL` has a million spans in 100,000 traces and ten flushes, with the blocks in memory. These are means of two runs on one core of a busy machine.

| Query | At first | With each card read once, and larger batches |
|---|---|---|
| `{}`, 20 traces | 21 ms | 20 ms |
| `{ duration > 1h }`, which finds none | 0.18 s | 0.14 s |
| `{} \| rate() by (name)` | 0.41 s | 0.37 s |
| `{ name = "none" } >> {}`, which evaluates every trace | 5.5 s | 1.3 s |
| `{ name = "step 1" } >> {} \| rate()` | 7.0 s | 1.7 s |

The first three rows use neither change, and show the noise. The two changes were not timed apart, but the profile had two thirds of the last two rows
in decoding the same cards of the index of traces again for each trace.

Each batch is still looked up in the indexes of all time, which has not been measured on an old store. To look only within an hour of the window would bound that.
It was not done, because a long trace would then be cut without a word.

## Quantiles

Exact ones would send every value between nodes. Buckets at powers of two can be wrong by a factor of two. A bucket here keeps seven bits of the
float's fraction, with its least and greatest value, so the answer is a value that some span has, within a 128th of the true one, whatever the shards.

## How it is checked

Text files in `internal/api/tempo/testdata` run on spans in the tail, in a block each, merged, and retried. A naive evaluator on pdata, which draws each
query together with its meaning and so needs no parser, answers 960 searches and as many metrics, on traces with shared ids, loops and no roots.
It agreed on 36,000 of each with `-traceql.seeds 600`.

Once, by hand, three nodes of 256 MiB on one core took 600,000 spans with retries, while one was killed every 20 s and two clients sent very large queries.
All 47 strong counts and 46 searches with a token that were answered were right. The queries that were too large got 422, and no node was seen past 200 MiB.
