# Fields of JSON, and counts by any name

## The problem

Queries with `| json` took 3.2 times as long as in VictoriaLogs, which takes lines apart as they come. A cold week's volume by a sender's own `level` read 510 MB, since the [lists of seconds](log-seconds.md) knew only the derived level.

A faster parser could not close the first gap. Decompressing the lines alone takes about 300 ns for each here, which is more than the peer takes for a whole row.

## Counts by any name

The lists are now by kind. A kind is the values of the derived level, and of every other column of metadata that leaves the row group at most 32 kinds. A sender's level adds no kind, so it costs no bytes. An id fails after 33 rows.
A count by a name that is not listed, or that is shared metadata, reads rows as before.

## Where the fields are kept

| Design | For | Against |
|---|---|---|
| Parquet columns | SQL sees them | A column must be added before its row group is encoded. They share the 64 columns with metadata, and every reader of all metadata must leave them out |
| Columns in memory, made by the first query | No stored bytes | The first query of each field is as slow as before, and so is every cold one |
| **Bytes beside each row group's filters** | Merges copy them as they do filters. The Parquet schema is unchanged | A query fetches all the fields of a row group, in a round trip of its own |

Only the last was built. Merges and purges make the fields, and a flush only notes that a row group has JSON. So a merge that copies row groups decodes just those, once, and the fleet's lines, which are not JSON, cost nothing more.
The price is that the last minutes are parsed by each query.

A field is left out if its distinct values take over 16 bytes for each row that has it. That keeps statuses, durations, users, addresses and fixed messages, and drops ids, times and messages with numbers in them.

## Why the answers are the same

The fields are what the `json` stage itself returns for the line, so duplicate keys, escapes, nesting and the spelling of numbers need no second implementation. A line on which it fails is marked, and goes the plain way, as does a row that may have a copy.
One that is no object at all goes without its text, since the stage then fails in just the same way. Otherwise one stack trace would make a query decompress its whole row group.

A parser never replaces a stored label. So a scan hands the fields over as metadata that any stored pair overrides, and the query runs without its parser. That holds only if the query reads labels by name, reads none that ends in `_extracted`, and has only line filters before `json`.
Any other query parses. So do `json` with parameters, `logfmt`, and any query that may meet a standing deletion. A search returns whole rows, so it uses the fields only to leave out those that fail its filters.

`TestStoredFieldsGiveTheAnswersOfParsing` compares merged stores of random sizes with a tail that parses every line.

## Measured

All times are through Loki's HTTP API, on four cores of a machine whose load was about 50, with the bucket on `s3` and no cache of results.
These are warm milliseconds for a week of 10 million lines, each the median of three, in three turns of the old build and the new. The code was tuned on this week.

| | Before | After | The new build on old blocks, once |
|---|---|---|---|
| One service by status, 24 h | 54, 52, 52 | 6.8, 5.8, 5.8 | 58 |
| Its hourly p99, 7 d | 307, 264, 307 | 48, 45, 58 | 269 |
| Its top addresses, 24 h | 153, 140, 147 | 56, 53, 60 | 92 |
| Its newest slow requests | 67, 68, 65 | 23, 25, 27 | 57 |
| p99 of all services, after a line filter, 7 d | 853, 770, 898 | 329, 329, 398 | 831 |
| Their top users, likewise | 2,380, 2,130, 2,302 | 1,026, 1,056, 1,257 | 1,424 |

The last column has no stored fields. So it shows what the other changes gain alone, and the step from it to the middle one is the gain of the fields.

| The other changes | Gain |
|---|---|
| A quantile is selected, and values are merged in bulk | About a tenth of the hourly p99, which is within the noise |
| The goroutines of a `topk` move their series to 16 shared tables, and a single reply is not hashed again | Top addresses 158 to 76, and top users 2,250 to 1,475, together with the next two |
| A line filter that storage has applied is not applied again | The p99 of all services 608 to 482 |
| Short scans are divided among the cores, and a filtered search widens sooner | Slow requests 60 to 29 |

Those are single runs. Merging the goroutines' tables in parallel at the end was not built, since it would hold the merged table beside all of them, and pass a query's memory at 20 million lines.

Another seed, with 20 million lines, was run once beside VictoriaLogs, and every answer was checked.

| | Pail | VictoriaLogs | Ratio | Pail, cold |
|---|---|---|---|---|
| By status | 17 | 19 | 0.90 | 165 ms, 11 MB |
| Hourly p99 | 131 | 289 | 0.45 | 444 ms, 63 MB |
| Top addresses | 136 | 92 | 1.47 | |
| Slow requests | 43 | 42 | 1.04 | |
| p99 of all services | 898 | 167 | 5.4 | |
| Top users | 2,632 | 1,567 | 1.7 | |

**The mean of all six is 1.33, which misses the target of 1.** The first four have 0.89. The last two have a line filter, which VictoriaLogs is not given, and two thirds of the p99's CPU then goes to decoding lines.
Only a record of which lines contain a field's name would avoid that. A `topk` spends a third of its CPU on finding series in its tables, and the front end's part runs on one core.

## What the fields cost

The week of 10 million lines grew from 55.7 to 59.4 bytes a line. A little over a quarter of its lines are JSON, so that is about 13 bytes for each of those. Loading and merging it took 176 core-seconds against 147, in one run each.
`BenchmarkFields` takes about 1.5 µs for a line of eight fields, and each merge that rewrites the line pays that again. A flush only looks at the first byte of each line, and the lists by kind are under 2% of it.

## The volume by a sender's level

| A cold week | Before | After |
|---|---|---|
| 10 million lines | 594 ms, 279 MB | 331 ms, 14 MB |
| 20 million lines, and another seed | 2,000 ms, 510 MB, on other data | 761 ms, 146 MB |

**The larger week misses the target of 500 ms and 30 MB.** Its lists should take about 28 MB. The rest is most likely the ids and times of runs that share a second with another block, as [before](log-seconds.md#measured): a quiet stream has one run for days.
With all blocks on a disk it still took 622 ms, so comparing them is what takes the time. Merges into disjoint windows would mend that, and were not built.

Warm, the smaller week now takes 31 ms where it took 16, since the lists are decoded by each query and the sorted times were kept. It no longer holds 8 bytes a line in the cache.
