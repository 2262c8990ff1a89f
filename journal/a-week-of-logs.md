# Real questions about a week of logs

## The problem

The fleet's searches name one service and one hour. On a week of varied text, with groups of a line or two, Grafana's volume took 6 to 11 times VictoriaLogs' time,
an attribute or an address read every block, `a|b` took a hundred times as long, and `topk` over many values was refused. `pail-lab week` shows it.

The figures below are warm milliseconds for 5 million lines on two shared cores, each the median of three in one run. They vary by a third or more between runs.
[comparison.md](comparison-runs.md#a-week-of-logs) has the result at 20 million.
Stored counts and a second index came later: see [log-seconds.md](log-seconds.md) and [log-needles.md](log-needles.md).

## Counts

| After each change | By level, 24 h | By level, 7 d | Bytes by service, 24 h |
|---|---|---|---|
| VictoriaLogs | 69 | 163 | 105 |
| Before | 407 | 1,824 | 228 |
| Only [rows that may have a copy](lines-sent-again.md) pass through the table of retries | 180 | 838 | 183 |
| The others come in bulk, by kind, into arrays; `drop` no longer turns that off | 38 | 153 | 168 |
| The same, loaded again, which gave other blocks | 70 | 84 | 295 |
| The second count of a run keeps its sorted times and lengths | 22 | 19 | 5 |

The plan was to store counts by stream, level and minute in each block. They were not built. They serve only windows that begin on whole minutes,
and a LogQL window begins a nanosecond after its step, wherever that is. With about two lines for each stream and minute, they would also have nearly as many entries as there are rows.
Sorted times answer any window exactly. The price is the cold count, which still reads the ids and times of every row: 13 bytes a line, and 2.3 s for the week at 20 million.
Stored counts would mend that for aligned steps, if the writer also marked the runs that hold no line twice.

Merges into disjoint windows were not built either. Comparing overlapping runs gives exact answers without them. But a quiet stream has one run in a block of several days,
so a question about one day decodes more than it needs. That is the likely reason why counts of a text still lose.

## Parsers and large tables

| | JSON by status, 24 h | p99 of all JSON, 7 d | Top users, 7 d |
|---|---|---|---|
| VictoriaLogs | 88 | 1,421 | 1,992 |
| Before | 90 | 2,715 | refused |
| A parser extracts only the labels that are read, flat JSON has its own scanner, and a quantile keeps bare values | 61 | 1,055 | 2,107 |

logfmt gained little from it: 176 to 163 for a week's failures. `topk` and `count` now take the series one by one, so the engine sees only the winners.
At 20 million lines `topk` was still refused, at a query's 512 MiB. Releasing merged tables was not enough, and halving a count's cell was.
It now takes about 90 bytes for each value, twice while the tables of two cores are joined, so a few million values are the most.

## Needles

| Option | For | Against |
|---|---|---|
| One inverted index for each day | A sketch found an id in 0.6 MB | It took 17% of the store and a quarter more CPU. It is a new kind of object, which must follow merges and be built in levels. It was not built again |
| The filters of each row group, stored in slices | Merges still copy them, they cannot be stale, and flushing costs about the same | Every block's footer is read, and a request or two for each 4 MiB of filters |

The second was chosen. A hash lies at the same share of every Bloom filter, whatever its size, so cutting each into 256 parts and storing like parts together puts all the answers for one hash in one page.

| Cold, 5 million lines | Before | After |
|---|---|---|
| A hex id | 487 ms, 14.3 MB | 311 ms, 2.9 MB |
| An address | 1,844 ms, 262 MB | 474 ms, 3.4 MB |
| An attribute | 850 ms, 252 MB | 237 ms, 2.5 MB |

At 20 million lines these take 6 to 11 MB, which misses the aim of 5. Of one attribute's 8 MB, footers were 2.7, the rows 1, and most of the rest slices.
Two terms' slices lay near each other, and the reader fetched the gap between them to save a request. Putting a value's terms in one slice, and a smaller footer, are the next steps.

One term lets 1% of row groups pass, which is forty in a week. So a value has two terms, a UUID gets one for its middle, and an address one for each digit of its last number, since a search may end at any.
The fleet's line grew from 39.5 to 42.5 bytes. Its flush took 2,320 and 2,530 ns a line, against 2,310 and 2,700, so the cost in CPU is below the noise of those runs.

Word filters now ignore case. Trying all sixteen cases of a gram in the old ones, which are a quarter full, would have passed nearly everything.

| Warm, with found lines remembered | Before | After |
|---|---|---|
| `(?i)deadlock`, 24 h | 501 | 1.3 |
| Either of two words, 7 d | 3,246 | 4.9 |
| `\| json \| request_id="..."`, 7 d | 602 | 1.4 |

These hints have traps. `(?i)k` matches the Kelvin sign, JSON may spell a letter as an escape, and the label may be stored and not parsed.
So each row group says whether it has such letters or escapes, and a hint is not applied where it could be wrong.

## Each kind's worst question, and cold reads, as of 8170ebf0

Pail remembers the few lines that a search has found in a row group, which flatters a search that is repeated. So the table is from a build with that turned off, and the last column is from Pail as it is.
In both, counts use the cached times of their rows. A ratio is the geometric mean of Pail's warm times over VictoriaLogs'.

| Kind | Ratio | Its worst question | Pail, ms | VictoriaLogs, ms | Ratio, with lines remembered |
|---|---|---|---|---|---|
| The newest lines | 0.38 | a quiet service, 7 days | 11 | 17 | 0.27 |
| An id, a value or an address | 0.12 | an attribute, 7 days | 9.7 | 3.3 | 0.03 |
| Words and regular expressions | 0.52 | either of two rare words, 7 days | 390 | 194 | 0.08 |
| Volume | 0.14 | by service, 24 hours | 22 | 50 | 0.12 |
| Counts of a text | 1.19 | a phrase by pod, 7 days | 245 | 176 | 0.56 |
| Parsed fields | 0.79 | a pattern, 24 hours | 55 | 39 | 0.69 |
| Quantiles, and `topk` over two million values | 0.76 | top users, 7 days | 6,900 | 8,600 | |
| All | 0.35 | | | | |

Pail stored 53.3 bytes a line with its filters, and VictoriaLogs 53.7. Loading and merging took 215 and 295 core-seconds.

| Right after a restart | Time | Read from the bucket |
|---|---|---|
| An id in any service, 7 days | 400 to 430 ms | 6.0 to 6.7 MB |
| An attribute, an address or a JSON field, 7 days | 410 to 500 ms | 9 to 11 MB |
| Volume by level, 24 hours | 460 ms | 34 MB |
| Volume by level, 7 days | 2,300 ms | 269 MB |
