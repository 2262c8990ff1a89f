# Counting logs without their rows

## The problem

A cold count read the id and time of every row, 13 bytes a line: 2.5 s and 257 MB for the week's volume. The target is 500 ms.
Counts by minute were [put aside before](a-week-of-logs.md#counts), since windows begin anywhere, and a retry in another block must count once (hazard 34).

## The design

Each row group lists the second of every row, by run and level, as compressed steps. Grafana's and the web page's steps are whole seconds, so that is exact for them.
It takes 0.8 bytes a line in the week, and 0.05 in the fleet. The lists are stored and copied as filters are. A merge rewrites the row groups that lack them.

A run is counted from its lists only if it has no doubts. Three things show that without its ids:

- The writer marks a row group in which no two rows can be copies.
- Copies have the same time. So two overlapping runs whose lists share no second share no row.
- Runs that do share a second are compared by ids and times, as before, and the verdict is cached.

The lists have since been [extended to other metadata](json-fields.md#counts-by-any-name).

So merges need not make disjoint windows for the answer to be right, and they do not. A count reads rows as before if it needs other metadata, a folded label such as
`k8s_pod_name`, the lines' lengths, or a part of a second, or if a deletion may hide some.

## Measured

Cold, on three cores of a busy machine. Each load of the week gives other blocks.

| | 24 hours | 7 days |
|---|---|---|
| Before | 728 ms, 39 MB | 2,521 ms, 257 MB |
| With the lists | 588 ms, 18 MB | 694 ms, 67 MB |
| The same store, three restarts | 549 to 613 ms | 836 to 884 ms |
| Reading only the row groups that share a second, and not their whole stretch | 491 to 535 ms | 706 to 829 ms |
| A second load, with 32 tasks at once for 16 | 522 ms, 7 MB | 1,016 ms, 128 MB |
| A third load | | 797 ms, 27 MB |

**The target is missed.** The lists are 16 MB. The rest is ids and times, read in several round trips for each stretch.
The 128 MB is probably a retry whose copies lie in two large blocks: it touches 500 streams, and a quiet stream has one run for days. Only disjoint windows would mend that.

Warm, the week takes 54 to 88 ms against 67, and no longer keeps 8 bytes a line in the cache.
