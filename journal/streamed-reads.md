# Streaming a remote read

A remote read was built whole, at 130 bytes a sample, so an hour of 26,000 series was about the most. Prometheus streams chunks, and its client needs the series in the order of their labels.
A scan has one reply, and its series come in no such order.

| Option | Why not |
|---|---|
| A few metric names at a time | One name may be too large, and a label such as `Zone` sorts before `__name__` |
| List all series first | The list itself is too large for memory |
| Ask each shard for its next so many bytes | Every page would scan all that is left, and a large job would get one shard's share of the page |
| Slices of time | A series would come in several frames, which Prometheus takes for several series |

The choice is one pass in which each shard marks a series whenever it has passed so many bytes. The marks, sorted, cut the answer into pages of 8 MiB at most, of which four are read at once.
A page's bounds also become matchers, which every series between them passes, so that it does not scan all the others. The first pass still holds about 200 bytes for each series that a shard has in blocks.

An answer of up to four pages for each shard is read in one scan, and may start again like any query. A longer one is read again with its snapshot held for the two minutes that a query may take,
even if it ends sooner. If the snapshot is lost all the same after the reply has begun, the connection is cut. `pail import` still gets samples, since chunks lose each histogram's hint of a reset.

`pail-lab kube --nodes 22 --span 13h --seed 6`, on four cores and 8 GiB, with the profile `s3`, three runs by turns:

| ms | Before | Now |
|---|---|---|
| 12 hours of everything: 37 million samples, 128 MB | refused (one run) | 2,352 to 3,037, of which the first is cold. The node peaked at 516 MB |
| The same on a node of 512 MiB (one run) | | 15,258, at 387 MB |
| 12 hours of `container_cpu.*` | refused | 587 to 638 |
| An hour of everything | 682 to 747 | 670 to 703 |
| An hour of `up` | 2.7 to 4.3 | 2.4 to 2.7 |

The first byte comes after a third of the time, and the first pass uses one core for each shard. Prometheus itself was not timed on this data.
Prometheus 3.16, reading from Pail by chunks, gave Pail's own answers to five queries, one of them of native histograms.
A client that paused for 15 s, while 14 late series were written and flushed, got exactly the samples from before them.
