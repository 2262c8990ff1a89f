# The runs beside other databases

[The manual](../docs/comparison.md) sums these up, and [peers.md](peers.md) says how the method was chosen.

## The benchmark's load

```sh
make build
interop/compare/install
interop/compare/all out --scale 0.02 --warmup 60s --seconds 240 --settle 16s --kill-all   # one round, 6.5 minutes
interop/compare/sizes out-sizes                                                           # 31 minutes
```

The scripts need a C compiler, `jq`, `curl` and `taskset`. The same writes and queries went to Pail at 80440c5, Prometheus 3.16.0, VictoriaMetrics 1.151.0 and VictoriaLogs 1.52.2, on an idle machine with 32 AMD EPYC cores. At the end all were killed with SIGKILL.
The load is [the benchmark's](../lab/bench/README.md) at scale 0.02, one signal at a time, and Pail's bucket is on `stalls`. Each cell is the median of [three rounds](../docs/results/comparison.csv).

| 1.2M series, 80,000 samples a second | Pail, one node | Pail, six nodes | Prometheus | VictoriaMetrics |
|---|---|---|---|---|
| Thousand rows per core-second | 214 | 132 | 46 | 120 |
| Memory, GB | 0.43 | 1.14 | 2.44 | 2.12 |
| Acknowledgement p99, ms | 515 | 298 | 15 | 10 |
| Rule p99, ms: plain, strong | 9, 231 | 10, 212 | 24, 22 | 29, 24 |
| Panel p99, ms: one service, all | 13, 25 | 12, 26 | 75, 90 | 29, 36 |
| Acknowledged rows lost in the kill | 0 | 0 | 0 | 720,000 |
| Stored bytes a sample | 1.03 | | 3.82 | 3.40 |

| 30,000 lines a second | Pail, one node | Pail, six nodes | VictoriaLogs |
|---|---|---|---|
| Thousand rows per core-second | 83 | 53 | 33 |
| Memory, GB | 0.58 | 1.34 | 0.94 |
| Acknowledgement p99, ms | 526 | 298 | 37 |
| Search, ms: median, p99 | 54, 204 | 54, 221 | 8, 98 |
| Acknowledged rows lost in the kill | 0 | 0 | 213,000 |
| Stored bytes a line | 39.5 | | 54.7 |

The sizes are from [one run of 26 minutes](../docs/results/comparison-sizes.csv) at scale 0.002 and e34be9e, whose short series make the others' indexes weigh heavily. Pail's logs are 13% of their OTLP size, which misses its target of a tenth.

Each of the others ran as one process with its defaults, except that Prometheus had `out_of_order_time_window: 10m`, and VictoriaMetrics `-dedup.minScrapeInterval=1ms` and `-search.latencyOffset=0s`.
The Victoria programs acknowledge from memory by design, and show new rows a little late. Pail gave no wrong answer, and [the journal](peers.md) says how the others' differed.

**This load favours Pail.** Nearly every query names one service, the data is generated, and the runs are so short that memory had not levelled off and Prometheus never cut a block. No system was near its limit, and some p99s rest on a few hundred queries.

## Kubernetes metrics

[`pail-lab kube`](../lab/bench/README.md#kubernetes-metrics) loads four huge jobs into one Pail node of 8 GiB and into VictoriaMetrics, and asks 33 questions like those of kube-prometheus.
Both ran on the same four cores of a busy machine, without caches of results, and with Pail's bucket on `s3`. Each figure is from one run, and runs differ by up to a quarter. Every answer of Pail's was right.

| Active series | Range | Pail's warm time over VictoriaMetrics' | Bytes a sample: Pail, VictoriaMetrics | One pod's CPU, cold | Label names, cold |
|---|---|---|---|---|---|
| 1.3M | 1 h, 3 h | 0.68, 0.70 | 1.47, 2.42 | 264 ms, 1.6 MB | 50 ms, 1.0 MB |
| 12,000 | 1 d, 7 d | 0.79, 0.52 | 1.33, 1.82 | 209 ms, 1.5 MB | 28 ms, 0.3 MB |
| 5,000 | 30 d | 0.60 | 1.48, 2.12 | 194 ms, 5.1 MB | 183 ms, 8.2 MB |

**Pail misses its target of 0.5,** and over a month that of 5 MB for a cold question. With its cache of results, and still none for VictoriaMetrics, the day takes 0.44 and the week 0.30.
It wins where a question reads much, and loses where one selects little, since it has no index of labels. Among 1.3M series one pod takes 1.2 ms against 0.6, and a workload's pods 3.5 against 0.8.

## A week of logs

[`pail-lab week --peer-fields --own-levels`](../lab/bench/README.md#a-week-of-logs) does the same with 20 million lines and 32 questions. VictoriaLogs takes JSON apart, as it does by default. Every answer of Pail's was right.
A ratio is the geometric mean of Pail's warm times over VictoriaLogs', without a cache of results, from one run on four cores of a busy machine.

| Questions | Ratio |
|---|---|
| The newest lines | 0.38 |
| A new id or attribute in any service | 6.2, and 0.72 with `--cache-dir` |
| A new address | 0.07 |
| Words and regular expressions | 0.45 |
| Volume | 0.19 |
| Counts of a text | 0.92 |
| Fields of JSON | 0.89, and 3.0 after a line filter |
| logfmt and patterns | 0.67 |

**Without a disk, Pail loses on ids,** since it fetches the rows from the bucket. That takes 44 to 67 ms, and 6 with one. It stored 58.1 bytes a line, against 52.0.
In its favour, VictoriaLogs was asked for whole words and for JSON without the line filter, was given each line's level, and was sent no retries.

`pail-lab spans` loads a day of 20 million spans, and has no peer.

| Right after a restart | Time | Read from the bucket | Target |
|---|---|---|---|
| An id in the week | 330 ms | 120 MB, with the filters that it loads for later searches | 400 ms, and 5 MB besides the rows found |
| The volume of a day | 320 ms | 7 MB | 500 ms |
| The volume of the week | 760 ms | 146 MB | 500 ms and 30 MB |
| Traces by a rare tag | 360 to 510 ms | 3.9 to 5.8 MB | 500 ms and 10 MB |

A volume is that quick only if its steps are whole seconds, and it counts by a stream's labels or by metadata that has few values. The week's took longer because blocks that overlap are compared for retries.
The cost of a search grows with the store: in a simulation, an id in 30 days of 1.5 million lines a second took [28 s](log-needles.md#a-month-of-the-whole-fleet), and the aim is 3.
