# Counting and listing many series

`status/tsdb` spelled out the labels of every series, hashed them, and looked each up in a map. The tail and the blocks both hold a series as an id and the numbers of its pairs.
A tally now takes them so: it tells series apart by their ids, counts by number, and looks a pair up once for each list that has it.
Taking a source's mark off the id joins the strands of a pair or of OTLP. Where two senders share their labels, the count is made again, and that metric goes the plain way. So does everything while a deletion is in the way.

`pail-lab kube --nodes 650 --span 130m --interval 2m` has 770,000 series in an hour. The node had four cores and had just started, so it read both blocks and its tail.

| Each step, warm. The first two rows have `--seed 5`, the last `--seed 9`, and the third both | ms |
|---|---|
| Before | 4,100 to 4,400 |
| A tally, and a ranking that does not sort every pair | 600 to 640 |
| Pairs found by a keyed hash and not by their text, room made at once, and fewer copies of the reply | 325 to 390 |
| The tail first, where a job's series share one list of pairs | 163 to 200 |

One pod's `series` from blocks read the times of one row group after another, each a round trip. It now reads them side by side, and only the pages that it needs.
Reading 48 sheets of sieves at once in place of 8 gained nothing, and was taken out. The first version gave the times and the directories one budget of memory, and a test with a tiny budget hung.

| ms, `--seed 9`, by turns over HTTP, with equal answers | Before | Now |
|---|---|---|
| `status/tsdb`, warm | 2,508 to 2,789 | 172 to 182 |
| the same, first and second after a start | 7,197 and 3,314 | 4,306 and 534 |
| the same, of 40 minutes that lie in blocks alone | 1,768 to 1,774 | 269 to 272 |
| the same, of one job | 178 to 184 | 13 |
| One pod's `series` from blocks, the first after a start | 730 | 500 to 521, in four starts |
| the same, of another pod | 445 and 545 | 239 and 257, and up to 303 in other runs |
| the same, again | 13 to 17 | 3 to 4 |

The first pod after a start misses its target of 400 ms. It waits for the sieves, the directories and the times, one after another, and each is the slowest of dozens of requests.
This store has one merged block, and the 4.7 s that were first measured, on another store, did not appear. The tally runs on one core. No peer was timed.
