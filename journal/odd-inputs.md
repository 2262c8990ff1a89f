# Requests that were acknowledged and dropped

## The problem

Twenty-one requests of kinds that users of similar databases have reported all went wrong in Pail. Most had one of four causes.

1. Protobuf and its JSON skip what they do not know. So an older or mislabelled request was an empty one, and got 2xx.
2. A time is only a number. One in milliseconds was stored in 1970.
3. pdata read OTLP's JSON. It wrapped an integer of 25 × 10^18 into another, and could refuse only a whole request.
4. Lines of one time were ordered by their text, which scrambles a stack trace.

Reading each decoder for the same causes found more. pdata's plain unmarshaler drops metrics under `instrumentation_library_metrics`, and passes over
the old `labels` of a point, so that its series become one. A point without a value was stored as 0. An exemplar's short id cost its batch.
A query's JSON body, and `match` without brackets, were ignored. The template function `date` gave the present for any text, and `int` read `010` as 8.

## OTLP's JSON

Pail already patched the text twice before pdata saw it, for nulls and for bad ids. Old names, exponents and huge integers would have been three more
passes, and none could count the rows that it removed. Instead a table of OTLP's fields, which the Jaeger API had for writing spans, now drives one pass
from JSON to protobuf. A misfit removes the row or resource that it is in. A seeded test compares the result with pdata's, over all fields.

The first version used the JSON iterator's own way to skip an unknown field, which fails at a number that is too large for a float.

The protocol of a Loki push asks for strings, and at first a number was rejected, line by line. But it is the commonest complaint of Loki's senders,
and a number's text is not ambiguous, so it is now taken as it is written.

## A second set of cases

Someone who had not written the above sent 236 more requests to a node. These were acknowledged, and gave a wrong answer or none:

| Request | What happened | Now |
|---|---|---|
| A value with all the fields of its oneof, the others zero | The last won, so `asInt: 5` was 0 | A zero yields, and two values reject the row |
| A body or an attribute's value under an unknown key | It was stored empty | The reply warns. To warn of every unknown key would fill the log of any sender that is newer than Pail |
| A histogram without a count, or with bounds that do not fit | Its last bucket was 0, or buckets were wrong | It gets the count, or is rejected |
| A delta whose start is in milliseconds | Its rate was 6e-7 for 10 | The start is as if absent |
| A pushed time that is all in its `nanos` | It was cut to 32 bits | It is kept |
| Lines of one time under several scopes | They were ordered by their text | Places are numbered by stream |
| A PromQL query at 1,500,000 s | It was asked a thousand times later | The unit is judged before the time is scaled |

Real builds showed one more. The level of a pushed `severity_number` had become part of a write's id, so a retry of such a write of b2bf69e counted twice.
That level is now added after the id is fixed, as a line's place is. A request that the two builds read differently, such as one with numbers for strings, is still two writes.

## A third set

| Request | What happened | Now, and why |
|---|---|---|
| Rows under a stray key, beside valid ones | They were dropped in silence | OTLP says that a receiver must ignore unknown keys, so the reply warns of any that holds an object. A Loki push has no warnings, so it gets 400 if the value has a time or a nested list in it, and its other lines are stored |
| A log record's malformed trace id | It was left out in silence | It is still left out, as OTLP asks, with a warning. Keeping its text would change the write's id |
| A span without a start | It lay in 1970, where retention took it | It is rejected. Taking its end would invent a duration of zero |
| A time that is wrong by a factor of 10 or 100 | It lay in 1970, 1975 or the far future | It is rejected, unless it is a whole minute of the 1970s, as imported history is. Of wrong times in whole seconds, one in 600 passes so, and nothing can tell that from a true one. Larger factors land in the first days of 1970, among tests that count from zero, and are taken unless they make another unit |
| A stack trace whose lines differ in level, read without `categorize-labels` | Its lines were in several streams, which have no order | A stream is named again where the order needs it. A client that files streams by their labels must append, which is the price. Giving such lines the level of the one before would have changed counts by level |
| Lines of one time in several pushes | The pushes came in the order of their hashes | They come in the order of arrival: see below |

## Times in the wrong unit

| Option | Why not, or why |
|---|---|
| Convert the row's time | A device whose clock was never set counts from 1970, and 30 minutes after its start it would seem to send today in milliseconds |
| Reject all times near 1970 | Tests and imports that count from zero are ordinary, and were promised to work |
| Reject a time that is recent in another unit | Chosen. For nanoseconds it costs about ten minutes of 1970's first hour and a week of its January, and the reply names the unit |

A query's time is converted, since a wrong guess there stores nothing. The upper end of "recent" moves with the clock, so that the rule never
expires. Two property tests that drew any 64-bit time met the rule at once, and now allow for it.

## Lines of one time

A block reorders rows by their look, for compression, so the order has to be stored.

| Option | Why not, or why |
|---|---|
| Add a nanosecond to each line | It changes the time that was sent |
| Keep such lines together in blocks | Filters, the cache of hits and merges would all have to carry positions, and such lines would compress worse |
| A new column in chunks and blocks | Two new formats, and a cost for every line |
| A pair of metadata that no query sees, only on such lines | Chosen. Chunks, blocks, merges and caches carry it as they are |

The pair is added after a write's id and groups are fixed, so a retry across the upgrade still counts once. Ordering by the number alone would
interleave two stack traces of one second, so the group comes first.

Separate writes need an order too: a shipper of syslog cuts nearly every second in two. Commits cannot give it, since those of two ingesters have none, and blocks keep them outside their rows.
So a second hidden pair has the write's arrival. It costs about 20 random bits, so only a stream's first and last time in a write get it, and only if that time is likely to be shared.
The copies of a retried write differ in it, and making them agree would cost every such write a put. At first any copy counted, so a retry could change the order from one query to the next.
Now flushes and merges keep the earliest, and a scan that finds it has passed a later one is made again. A merge that copies a full row group keeps the copy that is in it.

Bytes a line, for 60,000 made-up lines of about 40 bytes in 100 pushes:

| Lines of one time | Chunk, before | after | Block, before | after |
|---|---|---|---|---|
| 1 | 17.4 | 17.4 | 14.6 | 14.6 |
| 3 | 16.0 | 17.1 | 14.1 | 14.3 |
| 20 | 15.5 | 16.6 | 13.3 | 13.8 |

## A rule in two languages

`absent_over_time({job="shop"}[5m])` is valid PromQL and LogQL. As LogQL it paged while the job sent samples. Preferring PromQL would do the same to
Loki's users, and choosing by the data would change a rule's meaning just when its data stops. So it is refused, unless its selectors have `__name__` or
`service_name`. The second was documented as LogQL, so a rule about metrics with that label still needs `__name__`.

## What it costs

Milliseconds for each benchmark's operation, as the least and the median of 12 runs by turns. The cores were shared, and the slowest run of each took three or four times its least.

| | Before | After |
|---|---|---|
| OTLP logs | 316, 603 | 319, 601 |
| OTLP traces | 61, 101 | 61, 98 |
| OTLP metrics | 6.0, 12.9 | 6.2, 11.1 |
| Remote write | 0.135, 0.234 | 0.134, 0.214 |
| 2,000 log records from JSON | 5.1, 11.1 | 5.0, 9.5 |

An earlier version, in five runs, seemed to make OTLP metrics a third slower (medians of 7.9 and 10.9). It put each point in an interface to check it, which the present one does not.

## gzip is the library's

Until 8170ebf0 Pail had its own, of 536 lines, on input from outside. klauspost's reader keeps the bounds on memory, as it does for deflate. But it read the fleet's logs and traces at 254 MB/s, against 562 (medians of five runs
of `BenchmarkFleet`), and every such write of the main job passes through it. Three later runs gave 240 to 259 against 543 to 551. That price was paid, to have no such code to keep. See [log-chunks.md](log-chunks.md).

## The finer points of each protocol

These hold as of 8170ebf0, and are too rare for the manual.

### Times

A row whose time is in the wrong unit is rejected, and the reply names the unit. That is a number which, read as seconds, milliseconds,
microseconds or nanoseconds, lies between 2010 and a year from now, when its protocol means another of the four.
So is a row whose time would be such a recent one if it were 10 or 100 times larger or smaller. Those are some months of 1970, the years 1974 and 1975, and times after 2369.
Whole minutes of the 1970s are always taken, so that history can be imported.

### Writing metrics

**A series has one sample for each timestamp**, however often and in whatever batches it is sent. If
two differ, the one that counts does not depend on which came first:

1. a histogram before a float;
2. of two floats the greater, and any number before NaN;
3. anything before a staleness marker;
4. of two histograms, the one whose encoding sorts last. The choice is fixed, but has no meaning.

Rows that can never be valid are left out, and the rest of the request is stored. Remote write then
answers 400 with their number and the first one's fault; OTLP reports a partial success. A row is
invalid if its series has no name, repeats a label name, has a label that is not UTF-8, or has over 128
labels or 32 KiB of them; if it is a malformed histogram, one over 256 KiB, one whose zero threshold is negative, infinite or NaN (or the largest float, beside other buckets), or one with a bucket
index beyond ±1,048,576; or if it is an exemplar with over 128 characters of labels, or in OTLP without a value. The name and the job may have 32 KiB each besides. Labels may come in any order, and one with an empty value is no label.
A metric's metadata is a row too, whose labels are its help, type and unit. So a help text of over 32 KiB is left out and counted as
one rejected row (in OTLP, one of `rejectedDataPoints`), though the metric's samples are stored.
A request with over 2 million rows, 1 million distinct labels or 256 MiB of labels once expanded gets 413,
as does an OTLP request of over 2 million protobuf messages, or with over 1,024 attributes in one place.
A label counts once for every series that has it, and so do the name and the job.
A request also gets 413 if decoding it would take more memory than the node has for requests. With `--memory 1GiB`,
20 MB of OTLP JSON that holds 100,000 small gauges is too much: send smaller batches.

become native ones. A point without a time is rejected, and so is one that has no value and no flag that says so,
and a histogram whose bounds fall or are too few for its buckets. A histogram without a count gets that of its buckets.
Unlike Prometheus, Pail keeps a gauge's exemplars and an exponential histogram's zero threshold. As there, an exemplar whose attributes pass 128 characters keeps only its trace and span.
A point counts once in `rejectedDataPoints` if any of its rows is left out, and so does a resource whose `target_info` cannot be stored.

Senders whose points still get the same labels, because their resources have one id or only their scopes differ, are
[kept apart when they are read](../docs/metric-senders.md#otlp-senders-with-the-same-labels). Two points of one sender that differ only in a `job` or `instance` which the
resource overrides are one sample if they share a millisecond. Within a request the reply counts the second as rejected if it is lost.

### PromQL

A query gets 422, with the limit's name, if it would hold over 50 million samples at once, has over 500
selectors, 512 levels of nesting, 10,000 tokens or too costly [regular expressions](../docs/security.md#regular-expressions), could pass
[the memory for a query](../docs/security.md#limits-on-a-node), takes over 256 MiB of compressed series from one shard for one selector, lists over a million
items, or could make a sum of histograms with over 40,000 buckets. So does one step that could take seconds: an `avg` whose series times the buckets of its result could pass 800 million,
or a `+` or `-` whose pairs of histograms have over 3.2 billion pairs of buckets. Over 11,000 steps get 400, as does a subquery whose step is under a millisecond, and after two minutes a query times out with 503.

Answers do not depend on where the data is, or on the order of series, unless the terms of a sum cancel to 30 digits, or a `min`, `max`
or `quantile` chooses between 0 and -0. An `avg`, `stddev` or `stdvar` can differ from Prometheus's in its last bits, and the last two keep more digits if the values are large and close together. Times past a
tenant's retention are read from the bucket, so what has expired is not served from memory. When a retention is
lengthened, the nodes load their caches again, so that what it removed does not come back.

`limitk` takes the series whose labels sort first, and so do `topk` and `bottomk` among equal values. An instant query can choose another order with a sort, as in `limitk(3, sort_desc(m))`.

When histograms are added or subtracted, a bucket that lies inside its own histogram's zero bucket is counted in that zero bucket. Prometheus leaves it out.

As in Prometheus's engine, `@ start()` and `@ end()` are ignored inside an aggregation's parameter, such as the `k` of `topk`. Compute such a parameter separately.

| Left out | Why |
|---|---|
| `start_timestamps.test` (39) | Start timestamps, behind a flag in Prometheus, are not given to the engine |
| `name_label_dropping.test` (30) | Delayed removal of `__name__` is behind a flag in Prometheus, and off here |
| 6 in `native_histograms.test`, 1 in `range_queries.test` | They expect the first histogram of a range to be marked "no reset" on the strength of a sample before the range, which Pail does not read. The hint is not shown by the API; a warning about conflicting resets can be missed |

With delayed removal, the annotations of `histogram_quantile`, `histogram_quantiles` and
`histogram_fraction` also name the metric. The test expects them without the name.

### Pairs, deltas and senders that collide

These are the rules of 872a33df. [Five rules for several senders](sender-rules.md) says what has changed since.

- The server whose name sorts first counts. The next one's samples fill every gap of over one and a half scrapes, at once and for each series, so `count_over_time` can be off by one, and seldom by more.
  If the first sends its samples late, they take the others' place.
- A series is stale once every server has marked it so, or has missed two scrapes.
- A counter does not seem to be reset at a failover. If the new server shows a value that the old one had passed, that is held until it catches up.
  `rate`, `increase`, `irate` and `resets` take a server that missed nothing in the query's range, if there is one. Otherwise they bridge float counters that differ between the servers, and even out the spacing of the samples there.
- A query chooses among the samples in its own range, so a window's first or last sample may come from another server than in a longer query.

**A query that names the label sees each server,** in all of its selectors. That is any matcher on it, `by`, `on`, `group_left`, `group_right`,
or a function that reads it, but not `without` or `ignoring`. `/api/v1/label/prometheus_replica/values` lists the servers.
The label is hidden in what rules record too, so name it there as well, or copy it to another with `label_replace`.

```promql
count by (prometheus_replica) (up)
```

Pairs that were stored before format 3 count once too. If their job spans shards, queries that reach those samples are slower, since they fetch the series instead of aggregating at the shards.

- `increase` is the sum of the deltas that end in the window. If a process reported through both edges of the window, its part is scaled from the time that it covered to the window's.
- A point that is sent again counts once. Points with other start or end times, to the nanosecond, or with other values, all count. Those of one millisecond are one sample.
- Apply these functions to the selector. On a subquery they take the deltas for a counter's totals, and the answer warns of it.
- Deltas that were stored before format 3 are plain samples, which nothing tells from a counter's totals, so `rate` takes them for those. Use `sum_over_time(m[5m]) / 300` for that time.

Two instrumentation scopes may have a metric of one name, and two pods may have one `service.instance.id`. If such senders run at the same time in the range that a query reads,
or in the five minutes up to its end, its answer has a series for each:

| They differ in | Their series get |
|---|---|
| the scope's name | `otel_scope_name` |
| a resource attribute, or the scope's version or attributes | `otel_sender_id`, a hash of those |

A sender that collides with nobody gets neither label. One that follows another, as after a restart with a new `process.pid`, goes on in the same series.
One that has `otel_sender_id` begins a new series then. Its old series ends at the new one's first point, once its own next point is due. Until then a restart looks like one more pod, and both count.
Without such a successor, it ends when it has missed two points while another sender of the series goes on.
A query that names one of these labels sees it on every series from OTLP. `/api/v1/series` shows them as a query would, and `/api/v1/labels` does not.
The series limit counts such senders' series once, so set a rate limit as well.

| The warning says | When |
|---|---|
| two different values were sent for one series and time | always, unless one is a staleness marker. [One of them counts](../docs/metrics.md#writing) |
| two senders seem to write to one series | cumulative OTLP points with equal resources alternate between start times that are over a second apart, or deltas have one interval and two values |
| the same | a short and a long spacing alternate in a steady rhythm, or a counter keeps falling and recovering. A pair that drops its replica label looks like this |
| a series has both delta points and others | `rate` and its like meet both. A window that has both counts only the deltas |

Remote write says nothing of its sender. So two senders go unnoticed if their samples are evenly spaced, or spaced as federation would, and no counter falls. Their rates are then right, but `count_over_time` and `sum_over_time` count both.
A rhythm that is slower than a minute is taken for a sender that keeps crashing, and so are a few falls of a counter in a long range.

### Writing logs

Case does not matter in a value, and the usual other spellings count, such as `ERR`, `warning` and `Information`. A
`detected_level` that the sender set is kept, and as metadata is put in the spelling above if it has one.

Names that were sent differently never hide each other. Of `x_y` and `x.y` on one record, the first stays `x_y` and the other becomes `x_y_2`,
or `x_y_3` if that is taken. The record's keeps the name before the scope's and the resource's, then one that needed no cleaning, and
otherwise the choice depends on the names alone. If their values are equal, one is enough. A Loki push's metadata is treated alike.

- An unknown key in the JSON of a Loki push, if it stands where `values` should be or looks as if it held lines. It counts as one line.

A whole request is refused if it is malformed, has a resource or scope nested that deep, or passes 256 MiB once
its shared attributes and nested names are spelt out. Each byte that is not UTF-8 becomes U+FFFD.
Unknown keys in JSON are passed over, but a body that has one where `streams` or `resourceLogs` should be is malformed.
OTLP forbids refusing other unknown keys, so its reply warns of any that holds objects.

### LogQL

A stage that cannot process a line keeps it, and sets `__error__` and `__error_details__`. Only a
string filter removes such a line: `| __error__=""`. A metric query that meets one fails with 400, even
if it uses nothing that the stage extracts, unless it drops the label or counts lines with
`sum by (__error__)`.

- Lines of one stream and time keep the order in which they were sent. Those of separate writes come in the order in which the writes arrived, by the nodes' clocks.
  That holds at a stream's first and last time in each write, which is where a shipper cuts its batches, if the time is a whole millisecond, the write has several lines of it, or the write has no other line.
  A write that is sent again keeps its first place, unless a merge of a busy stream copies the later one. Any other tie has an order that is arbitrary but fixed.
- Without `categorize-labels`, lines that differ in `detected_level` or other metadata are in different streams of the answer. Join the streams as they come, and sort by time with a stable sort.
  To keep a stack trace in order, an answer may name one set of labels more than once, so do not file its streams in a map.
  `first_over_time`, `last_over_time` and `rate_counter` follow the order sent too.
- A tie in `topk` goes to the series whose labels sort first.
- Metadata named like a stream label gets the suffix `_extracted`, as often as it takes to find a free name. A parsed label named like
  either gets it once. Of two parsed values for one name, the first is kept.
- Loki's documentation leaves open the order of a level's sources and what counts as a word, so a line that does not state
  its level may get another `detected_level` there. A level field with an unknown value, such as `level="loud"`, is passed over.
- A quoted value in logfmt may have the escapes of Go or of JSON. One with any other, such as `"C:\Users"`, is kept as it is written.
- An `ip()` label filter looks at every address in the value, which may have a port or be a list.
- `b64dec` takes both alphabets, with or without padding. Where it or `date` fails, the line is marked with an error.
- A line that lacks the label is dropped by a typed filter and by `unwrap`.
- `{}`, and other selectors that match the empty string, are allowed.
- In a pattern filter, `<_>` also matches no text.
- Steps begin at `start`, and are not aligned. A window includes its end and not its start.
- `quantile_over_time` and `approx_topk` are exact. `rate_counter` is the increase between the window's
  first and last samples, allowing for restarts, divided by the range; it does not extrapolate.
- Operators behave as in PromQL: `1/0` is `+Inf`, and `-2 ^ 2` is -4.
- Templates show times in UTC.
