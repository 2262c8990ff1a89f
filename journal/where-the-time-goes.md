# Where the time goes in the whole fleet

## One zone, to find the slow step

On one machine a write is acknowledged within 270 ms, at p99. In runs of the whole fleet that took 450 to 600 ms, even while reads were healthy, and 3 s in the first 20 s. After a lost third, writes were given up.
A machine of 32 cores carries a third of one zone's bytes at most, and has no network. So it cannot answer these:

1. Which step of a commit takes the extra time, when a zone's crew has 90 MB a second? How much of that is the stand-in's, or the network's?
2. What do the ingesters do in a cold start, and after a lost third?

The smallest cluster that answers them is one zone at a third of the load: 66 ingesters on 6 machines, and 16 query nodes. The stand-in and the generators have 8 machines each.

The run took 25 core-hours, with 3012ee29 and the steps' histograms. Hosts stole from 0 to 48% of each machine's time. These are the steps from second 30 to 130, in ms, by the nodes' own clocks:

| Step | Median | p99 | Median that the profile alone would give |
|---|---|---|---|
| To the flusher and back | about 20 | | 0 |
| Held for a flush | 27 | 99 | 17 |
| Building the segment | 9 | 36 | 0 |
| The segment, of 2.9 MB | 126 | 290 | 82 |
| The record | 60 | 174 | 46 |
| The whole | 250 | 479 | 145 |

- **The segment has the largest excess.** Its two copies really cross a tunnel, and the stand-in then adds its 80 MB a second. A fourth flusher in each zone would save about 23 ms, and take the bill from about $6,700 to $8,450. It was not added.
- **A fifth of the writes missed their flush,** and waited a whole period. I had guessed at slow hand-overs. But two flushers had all the misses, while a third got its writes 10 ms early, so the clocks differed.
  A sender now learns from each reply when its write arrived by the flusher's clock. In virtual time, with clocks 11 ms ahead and behind, the p99 fell from 202 to 152 ms.
  To raise one lead for all flushers at each miss was rejected on paper: once over 2% of the hand-overs are late for other reasons, it goes round the period for ever.
- **The generators added more than any step.** They had three cores, of which hosts stole up to half, and their own lag had a p99 of 221 ms. They get four from now on.

The cold start and the lost third each had one bad 10 s, so the second question needs three zones. Replacing all query nodes gave 392 reads up. One slow node had three shards of metrics to warm, and refused 46,100 scans in 20 s.
Then the oldest shard waited 85 s for its turn to be flushed. All 303,729 answers were right, and the eight audits ended within a minute.

## Three zones, before sheets

The questions, for a run of four minutes at scale 1:

1. Why does a cold start take 40 s in three zones, and a lost third give writes up, when one zone shows neither?
2. Does [keeping overload where it is](overload-stays.md) end the collapse by itself, before reads are made cheaper?

The run took 70 core-hours, with e936dfdd, on 114 machines. The generators lagged by 8 ms at p99.

| Seconds | What happened | Write then read, p99, ms | Rules, p99, ms |
|---|---|---|---|
| 0 to 60 | A cold start | 18,043, with 47 reads given up | 12,726 |
| 60 to 180 | Nothing | 513 | 58 |
| 180 to 230 | A third of the machines were lost | 4,788 and 2,311 in the first two 10 s, and then under 1,000 | 3,229 |
| 230 to 310 | They came back | 490, and 775 in the worst 10 s | 80 |

All 737,923 answers were right, no write was given up, and the 24 audits ended in 44 s. The nodes took 92 cores.

**It did not collapse,** though the rules' windows had filled by the end. But these were other machines than those of the run that did, and their hosts stole less, so this does not prove the mend. A lost third gave no write up either.

**The cold start is the reads', and not the writes'.** The largest service was split within seconds, and each part got a third owner on an idle node. Those waited for a flush, which the two full owners put off for 45 s, as young nodes did then.
The two refused 555,000 scans meanwhile.

**The steady p99 was about 430 ms in most 10 s, and 850 in a few.** In those, one flusher was on a host that stole 15% of its time. It took 40 ms to build a segment, where others took 7, and every write of its zone paid.
With the learned aim, 90% of the writes were held for under 45 ms, from 82.

## With sheets, and each loss in turn

Sheets, kept steps and the mends of the cold start and of loading have each been tried only on a few cores, or in virtual time. The questions, for a run of seven minutes at scale 1:

1. Does the cold start now take 15 s?
2. How long do a lost zone, a lost third and the replacement of all query nodes take? The first and the last have not been run on this design.

The run took 87 core-hours, with 62cfbab0. **Its hosts were much noisier.** They stole 13 to 24% of each role's cores on average, and 60% of some machines', and more whenever our own load rose. One generator ran 3 s late at p99.

| Seconds | What happened | Write then read, p99, ms | Rules, p99, ms | Writes given up |
|---|---|---|---|---|
| 0 to 30 | A cold start | 5,758 in the first 10 s, and then under 1,000 | 3,787 | 0 |
| 30 to 110 | Nothing | 971 | 143 | 0 |
| 110 to 210 | A zone was lost for 40 s | 13,783 while it was away | 7,728 | 5,320 |
| 210 to 310 | A third was lost for 40 s | given up | 4,740 | 53,707 |
| 310 to 400 | All query nodes were replaced | given up, and no recovery | given up | 15,261 |

No answer was found wrong, but 108,346 could not be judged, and two audits were incomplete.

- **The cold start was mended.** The hot parts' new owners had not even begun to load for 19 s.
- **A zone's ingesters ran out of CPU.** After the lost third, one zone had four machines, of which one lost 63% of its time. They needed about 15.5 of 17.5 usable cores, queued writes for 3 s, and refused 5,000 a second with a fifth of their cores idle.
  The benchmark's hosts stay with their zone while any ingester in it is up. This is the old unexplained failure, and the run before had escaped it only by its quiet hosts. An ingester's profile is flat: decoding has 38%, gunzip 12%, and the kernel 9%.
- **A change made it worse.** A starved ingester had been made to take the writes that it could, and answered them with a p99 of 1.2 to 1.5 s in calm.
- **After the replacement, two shards waited 55 s on one slow node, and nobody flushed meanwhile.** Then flushes, second replicas and merges all began at once, and took the cores from the reads.

## Twenty minutes, and each loss again

Since that run, a node flushes as soon as its own shards are served, slow nodes begin no unserved shard, and the hour is cached only on demand. No run at this scale has lasted past ten minutes.

1. Does the fleet hold for 20 minutes, through the first large merges, with nothing given up and every audit ended?
2. On that store, with a second load, how long do a lost zone, a lost third and the replacement of all query nodes take now?
