# Metrics of spans, on columns

`{} | rate() by (resource.service.name)` took 4 s over three million spans. Each span was put together from its columns, hashed, and passed two locks and two maps.
A quantile by name was refused, since nearly every span made a cell of 160 bytes.

## Classes

A field's value follows from a few columns, and most of those have dictionaries. So the rows that have the same entries in the columns of a term's fields are a class.
The term is evaluated for the first row of each class, by the code that evaluates any span, and holds for the rest. There is no second implementation of the language to keep equal.
A condition is cut at each `&&`, so that a rare column is read only for the rows that are left. Durations have no classes, so a comparison with a number and the duration as a sample are read straight from the column.

`compare` counts each column of attributes by itself. It gains least, since here every path and user becomes a group.

An attribute without a scope also depends on the resource, which made a class of every pod and route. Leaving the resource out where every row has the span's own
took `{ .http.route != "" } | avg_over_time(duration) by (resource.k8s.pod.name)` from about 290 to 175 ms, together with the groups' own locks below.

## Counting once

| Option | Why not |
|---|---|
| Have merges mark the blocks without repeats | Merges copy row groups and so keep retries, and a retry may come at any time, into another block |
| Take `content_hash` for the identity | It has 32 bits, older blocks lack it, and it does not tell the order of a repeated key |
| Remember for each row group which rows repeat an earlier group's | A warm query would read no ids. But the memo depends on every group that overlaps, and the tail needs a second mechanism |

The choice is that each row that passes the conditions claims its start and its id, in a table for its minute. A later row with the same two is a rival.
Both are then read whole, and the rival counts if its identity differs. The row group remembers those identities, so only the first query reads all its columns.
Claims are 43% of a rate's CPU. Lists of values, minima and maxima need none. Spans that all share a few ids and starts are all rivals, and cost about what they did before.

## Cells

A cell is now 32 bytes in a slice of its group, which is sorted and folded when it is full. In a reply it takes about six.
With one lock for the table, the sorting was serial, and a p99 by name took 870 to 1,250 ms. With a lock for each group it takes 570 to 700.

## Dependencies

Jaeger's dependencies were a structural query, and were refused at 50,000 pairs of services. They now count the runs of rows that each trace has, and join a trace when its last run has come.
A trace in which two different spans share an id, as Zipkin's do, goes the old way. The traces are still looked up in the indexes of all time, so a short window of a large store reads row groups in vain. That was not measured.

## Measured

`pail-lab spans --spans 3000000 --seed 23` makes a day of spans, with a hundredth sent again and a hundredth late. The code was profiled on another seed.
One node of 8 GiB had four cores of a busy machine, and its bucket had the profile `s3`. Old and new were asked by turns over HTTP, and gave the same bytes wherever the old one answered.
The first run of each met columns that were not cached, unless an earlier question had read them.

| ms | Before, three warm runs | Now, three warm runs | Now, first | CPU before, now |
|---|---|---|---|---|
| `rate() by` service | 3,840 to 4,099 | 106 to 114 | 779 | 6,380, 320 |
| the same, for an hour | 201 to 209 | 28 to 30 | 34 | 280, 40 |
| p99 by name | refused after 7 s | 580 to 699 | 928 | 1,650 |
| the same, for an hour | 371 to 387 | 44 to 53 | 40 | 510, 80 |
| A duration and a pattern, counted by two attributes | 1,347 to 1,441 | 129 to 162 | 676 | 5,360, 440 |
| `compare`, for an hour | 3,121 to 3,225 | 1,158 to 1,269 | 1,232 | 4,170, 1,910 |
| Values of `span.http.route` | 4,440 to 4,663 | 28 to 29 | 637 | 7,990, 90 |
| Names of all tags | 14,523 to 15,516 | 276 to 368 | 428 | 27,100, 630 |
| Dependencies, 6 MB of them | refused | 658 to 727 | 1,436 | 1,250 |
| the same, for an hour | 335 to 341 | 96 to 106 | 107 | 470, 140 |

The rate misses its target of 100 ms by a tenth, and took up to 130 in later runs. It costs 105 ns a span, of which decoding its three columns is 19, and that is the floor while nothing decoded is kept.
About 25 ms are serial, for an answer of 2 MB. A cold query still reads its row groups in waves of 16.
On a node of 512 MiB, the day's dependencies and the hour's `compare` are still refused for memory.

`TestColumnsAnswerAsRowsDo` asks both ways, on stores with retries in every place, lookalikes, deletions, expiry, hidden commits, two tenants and splits. It agreed on 7,200 questions of each kind with `-columns.seeds 150`.

## On several nodes

A model that had not written this code ran two ingesters and three query nodes, of 384 MiB to 1 GiB, on the profiles `quick`, `s3` and `hostile`. The release 9c8b5b76 wrote the start of each store,
and every one of its requests was sent again after the upgrade. Three tenants had lookalikes, and retries in other batches and orders. In three runs, with 34 kills and pauses,
all 9,296 answers equalled those of a build that goes by rows and was sent each span once. None was refused for memory, and `pail fsck` found no damage.

Decoded directories of origins were 17% of the heap of the whole fleet's query nodes. Nearly all of that lay under the block cache's memos, which are weighed by their capacities, so it is within the cache's budget.
A lookup of one trace keeps a whole part. To keep less, a part would have to be decoded in pieces, which was not tried.
