# What the round of fixes cost

Each file in [bugs](bugs/README.md) says what its own fix cost. This is all of them together, on the main job: 6aee70d and 9ec5b53 by turns, three runs each,
on a machine of 32 cores that ran nothing else. The command was `pail-lab bench --scale 0.1 --zones 3 --seconds 60 --profile stalls`, on a new store.

| | 6aee70d | 9ec5b53 |
|---|---|---|
| Write, then read it back, p99, ms | 286, 278, 290 | 273, 280, 280 |
| Rule query, p99, ms | 11.2, 11.3, 10.9 | 11.5, 10.0, 11.7 |
| Cores | 6.8, 6.9, 6.9 | 7.5, 7.0, 8.0 |
| Memory, GB | 9.1, 10.8, 10.0 | 9.5, 9.3, 11.1 |
| PUT a second | 140, 140, 140 | 140, 140, 140 |
| GET a second | 139, 245, 286 | 386, 306, 450 |
| Dollars a month, in the last 10 s | 2,032, 2,020, 2,040 | 2,102, 2,107, 2,117 |

So latency is the same. The fixes take about 9% more CPU, by the medians, and add 4% to the bill, in GETs. Each commit now confirms its store's identity (BUC-1), which accounts for some of those.
No run had a wrong answer or gave up a request. These are runs of one minute, and say nothing of an aged store or of the full fleet.

## The later fixes

Those after c82c954 label segments, register lanes twice, record origins in log blocks, and more. This is c82c954 and a219279 by turns, in the same way.

| | c82c954 | a219279 |
|---|---|---|
| Write, then read it back: the median of five windows' p99, ms | 269, 282, 290 | 283, 272, 292 |
| Rule query, p99, ms | 11.4, 9.6, 11.1 | 9.8, 10.6, 9.9 |
| CPU of the whole run, s | 758, 674, 760 | 730, 740, 714 |
| PUT a second | 140, 141, 140 | 140, 141, 141 |
| GET a second | 225, 326, 530 | 391, 473, 375 |
| Dollars a month, over the whole run | 2,155, 2,277, 2,477 | 2,337, 2,432, 2,322 |

No difference is larger than that between runs of one build. The benchmark sends rules' queries from outside, so it does not show what [replays](bugs/rul-9-lines-acknowledged-late.md) cost:
they about double the queries of an alerting rule whose interval is a minute.

## The last fixes

This is c82c954 and 6f4f7be by turns, in the same way. So it includes the fixes above.

| | c82c954 | 6f4f7be |
|---|---|---|
| Write, then read it back, p99, ms | 276, 279, 286 | 290, 295, 295 |
| Rule query, p99, ms | 11.9, 9.6, 11.5 | 10.5, 12.3, 10.2 |
| Cores | 7.9, 7.0, 7.9 | 7.7, 7.6, 7.2 |
| Memory, GB | 9.8, 9.4, 11.5 | 10.5, 8.6, 9.8 |
| PUT a second | 140, 140, 141 | 140, 141, 141 |
| GET a second | 376, 333, 432 | 336, 294, 395 |
| Dollars a month, over the whole run | 2,317, 2,272, 2,391 | 2,279, 2,238, 2,347 |

The main job's p99 is about 15 ms higher, or 5%, in all three runs. Which fix costs that was not traced. The rest is within the spread of one build, and no answer was wrong.

## The fixes of the testers' finds

Those after 46085cc were not measured by turns. None adds a request to a write or a read. Each page in [bugs](bugs/README.md) says what its fix costs: most of all, a node that starts waits for a put and a get, and a live tail sends at most 256 KiB in a round trip.

## The fixes after 872a33df

872a33df and 6f7dc9db by turns, on 32 cores, with `pail-lab bench --scale 0.1 --zones 3 --seconds 45` on a new store.

| | 872a33df | 6f7dc9db |
|---|---|---|
| Write, then read it back, p99, ms | 424, 272, 264 | 7,500, 256, 255 |
| Cores | 8.5, 5.4, 5.2 | 7.6, 5.6, 5.9 |
| Memory, GB | 8.2, 7.5, 7.2 | 9.1, 7.5, 7.6 |
| PUT a second | 162, 159, 159 | 160, 160, 159 |
| GET a second | 191, 187, 190 | 190, 194, 192 |
| Seconds that the machine's cores waited for their host | 564, 55, 26 | 550, 20, 31 |

In the two calm pairs the latency is the same, and the fixes take 4% and 15% more CPU. In the first pair the host withheld much of the time, and the new build did far worse.
One such pair cannot tell a fault from chance, so that is unexplained. No run had a wrong answer or gave up a request. No aged run was made.

With `--uneven --seconds 45`, the p99 of 872a33df was 604, 334 and 322 ms, and that of 28139e30 was 329, 324 and 304. They took 4.4, 3.9 and 3.5 cores, against 3.8, 4.0 and 3.1.

68a8c541 was measured in the same way, but not with `--uneven`. Its p99 was 258, 264 and 267 ms, and that of 872a33df 269, 252 and 267. Their runs took 442, 458 and 430 s of CPU, against 483, 452 and 449.
Both made 158 to 159 puts a second, and neither had a wrong answer or gave up a request.

985cc4c3 had a p99 of 268, 268 and 256 ms, and 872a33df 271, 259 and 260. They took 6.0, 5.9 and 5.4 cores, against 6.6, 5.7 and 5.6, and their bills were within 2% of each other.
The p99 of strong reads was 295, 240 and 349 ms, against 245, 263 and 267. So it was worse in two runs of three, which was not traced. Neither had a wrong answer or gave up a request.

8712a72a was the last to be measured, in the same way, quiet and with `--uneven`. No run had a wrong answer or gave up a request.

| | 872a33df | 8712a72a | 872a33df, uneven | 8712a72a, uneven |
|---|---|---|---|---|
| Write, then read it back, p99, ms | 269, 258, 275 | 256, 265, 275 | 314, 337, 335 | 314, 347, 311 |
| Strong read, p99, ms | 302, 292, 276 | 258, 278, 495 | 372, 360, 459 | 354, 410, 399 |
| Cores | 5.9, 5.5, 5.1 | 5.5, 5.2, 5.7 | 3.6, 3.4, 3.7 | 3.5, 3.3, 3.7 |
| Memory, GB | 7.3, 7.8, 7.6 | 8.1, 7.9, 8.0 | 7.1, 7.3, 7.3 | 7.3, 7.4, 7.3 |
| PUT a second | 158, 161, 158 | 158, 160, 160 | 150, 148, 151 | 150, 150, 150 |
| GET a second | 193, 205, 188 | 190, 194, 194 | 228, 215, 229 | 220, 217, 230 |

The quiet runs hold about 5% more memory. The 495 ms was not traced. The benchmark has no pair of servers: a `rate` over 56,000 series of one took 1.6 to 2.5 s in one run, against 0.5 s.
