# Checks of builds up to b2bf69e

This is the record as it stood at b2bf69e. [docs/promises.md](../docs/promises.md) has the commands, and the runs on today's build.

**The last long runs of full length, with six cores each, were at 1cbfa37, and all three passed**, as the table shows. So did later, shorter ones in [three zones](#three-zones). The core has been rewritten since.
[On three cores each](#while-the-last-bugs-were-fixed), all three then failed, though with no wrong answer. The checks of [forty nodes](#forty-nodes) and [on separate machines](../lab/check/README.md#on-separate-machines) failed too.
[Shorter runs](#the-latest-runs) all passed, two of forty nodes among them. Of [those on the last builds](#the-last-builds), the hour of kills, the calm one and those of forty nodes failed.

| Run | Faults | Writes acknowledged | Reads answered | Violations |
|---|---|---|---|---|
| Kills and clocks, 60 minutes | 1,001 nodes killed, 21 times all at once, 897 clock jumps, 53 pauses, 181 cuts, 20 outages of the store | 104,925 | 518,178 | none |
| Alerts, 60 minutes | 303 nodes killed, 6 times all at once, 14 pauses, 50 cuts, 6 outages; 9,044 alerts had to fire | 103,638 | 519,828 | none |
| Calm, 10 minutes | none | 18,301 | 100,141 | none |
| [Simulation](../spec/hazards.md), seeds 300,001 to 320,000 | 97,962 kills, 13,803 partitions, 13,754 pauses, 5,240 outages | 699,212 | 1,416,027 | none |

The first saw 42 splits and 5,645 merges. Half of its writes were sent more than once, and 273,260 reads were answered by a node with a wrong clock.
Every node served 1.4 s after the last fault. The second saw 60 splits and 5,187 merges. Of its 9,960 alerts, 2,337 were first sent when their cause was over,
and 82 were sent as firing again after their end, which [the rules allow](../docs/rules.md). Those runs got lighter after 12 minutes, when their tenants began to change. A run now keeps its tenants.

The runs before, at 75795fc, had 15 `overtaken`: `any` reads refused with a 503 that blamed compaction.
[3ea7d56 fixed the cause](history-checker.md#a-refusal-that-blamed-compaction).

## After the fixes

These are all the runs that were made while the [known bugs](bugs/README.md) of 6aee70d were being fixed, in order, by someone who wrote none of the fixes.
Each had the newest commit of its moment. Up to three shared three to five cores, on a machine that was busy with other tests.
**Once MET-4 was fixed, no strict write was lost, counted twice or half seen, and no token, bounded or strong read was stale. On saturated cores service and alerts were minutes late, and a live tail gave up after a long fault, which has since been fixed.**

The command is `BIN=$PWD/bin lab/witness/run SEED SECONDS FLAGS`. The last column names [the promises](../spec/promise-list.md), each with the number of checks that failed.

| Commit | Seed | Seconds | Flags | Faults | Writes acknowledged | Reads checked | Alerts that had to fire | Broken |
|---|---|---|---|---|---|---|---|---|
| a49763a | 101 | 300 | `-across -zones 3` | 26 | 11,066 | 25,776 | 775 | **P29 (1)** |
| a49763a | 18 | 150 | `-file -faults term -sequences 1 -gap 3s -longest 2s -zones 1 -roles "ingest ingest ingest query" -reads 10` | 11 | 4,700 | 8,395 | 246 | **P6 (15), P101 (3)** |
| cd3ae5b | 16 | 150 | `-faults "cutbucket cutbucket pauseleader cutall" -gap 4s -zones 3 -compact 30s -roles "ingest,query ingest,query ingest,query"` | 22 | 5,737 | 14,142 | 244 | **P38 (140)** |
| bd5a12c | 201 | 150 | `-probes -profile stalls -faults abuses -sequences 1 -gap 3s -longest 12s -memory 512MiB -roles "ingest query ingest,query" -writers 1 -reads 15` | 19 | 2,562 | 6,235 | 246 | **P1 (98), P35 (134), P47 (3), P48 (2), P50 (16), P53 (35), P54 (48), P98 (9), P114 (16)** |
| 5ffffe6 | 202 | 300 | `-probes -across -profile stalls -faults scenes -sequences 1 -gap 12s -zones 1 -roles "ingest ingest query query" -writers 1 -reads 15` | 6 | 6,011 | 16,150 | 573 | **P1 (171), P6 (1), P7 (46), P9 (1), P47 (6), P48 (7), P50 (34), P63 (23), P74 (46), P77 (230), P78 (404), P91 (1), P114 (30)**. Void: see a |
| c693f23 | 5 | 240 | `-faults "rollback nocheckpoint kill pause late cutpeers"` | 18 | 7,998 | 19,040 | 399 | **P77 (178), P78 (206), P50 (3 closed)**. See b |
| 30caa29 | 211 | 150 | `-probes -profile stalls -faults abuses -sequences 1 -gap 3s -longest 12s -memory 512MiB -roles "ingest query ingest,query" -writers 1 -reads 15` | 20 | 2,535 | 6,149 | 238 | none |
| e185e99 | 212 | 150 | `-probes -faults "term termrolling termblind termall" -sequences 1 -gap 3s -longest 6s -zones 1 -profile stalls -roles "ingest ingest ingest query" -reads 10 -writers 1` | 32 | 2,295 | 4,613 | 233 | none |
| 59c83f3 | 202 | 300 | `-probes -across -profile stalls -faults scenes -sequences 1 -gap 12s -zones 1 -roles "ingest ingest query query" -writers 1 -reads 15` | 13 | 5,061 | 11,389 | 572 | none |
| 59c83f3 | 213 | 300 | `-probes -across -zones 3` | 25 | 8,436 | 20,362 | 586 | none |
| 02d2100 | 214 | 200 | `-probes -across -profile stalls -faults "spoil spoil kill leader term queriers noblocks" -gap 8s -longest 15s -roles "ingest ingest query ingest,query" -writers 1 -reads 25` | 45 | 3,358 | 7,609 | 369 | none |
| 85628bf | 5 | 240 | `-faults "rollback nocheckpoint kill pause late cutpeers"` | 17 | 8,022 | 19,097 | 409 | none |
| 563640f | 11 | 200 | `-bulk 1000 -memory 384MiB -compact 10s -across` | 20 | 16,247 | 23,903 | 664 | **P7 (119), P34 (265), P50 (11), P74 (50), P76 (2), P79 (38), P105 (21)**. See c |
| 7e9ab8e | 7 | 330 | `-profile stalls -faults "holdblocks sleep longcut"` | 8 | 12,431 | 28,353 | 627 | **P50 (1 closed)** |
| 520ba3b | 221 | 420 | `-probes -across -compact 30s -memory 512MiB -writers 2 -zones 3 -roles "ingest,query ingest,query ingest,query" -faults "all abuses spoil"` | 28 | 9,933 | 24,836 | 772 | **P14 (1), P50 (2 closed)**. See d |
| 1139469 | 11 | 200 | `-bulk 1000 -memory 384MiB -compact 10s -across` | 19 | 8,455 | 16,905 | 408 | none |
| 5ab8c82 | 10 | 600 | `-across -compact 30s -memory 512MiB -writers 3 -zones 3 -roles "ingest,query ingest,query ingest,query"` | 44 | 35,668 | 43,535 | 1357 | **P7 (105), P50 (1102), P74 (45), P76 (2), P79 (12), P50 (3 closed)**. See e and f |
| 5ab8c82 | 18 | 150 | `-file -faults term -sequences 1 -gap 3s -longest 2s -zones 1 -roles "ingest ingest ingest query" -reads 10` | 48 | 4,695 | 7,991 | 252 | none |
| 9b30503 | 17 | 150 | `-faults termblind -sequences 1 -gap 3s -longest 10s -zones 1 -profile stalls -roles "ingest ingest query" -writers 1 -reads 15` | 58 | 2,673 | 5,586 | 237 | none |
| cc9afc3 | 301 | 330 | `-probes -across -zones 3` | 26 | 15,732 | 29,312 | 831 | **P7 (30), P74 (19), P76 (2), P79 (20)**. See e |
| 068773b | 16 | 150 | `-faults "cutbucket cutbucket pauseleader cutall" -gap 4s -zones 3 -compact 30s -roles "ingest,query ingest,query ingest,query"` | 21 | 6,572 | 14,341 | 269 | none |
| b0094a2 | 7 | 330 | `-profile stalls -faults "holdblocks sleep longcut"` | 8 | 13,205 | 28,898 | 626 | **P50 (1 closed)** |
| 9a61bf2 | 201 | 150 | `-probes -profile stalls -faults abuses -sequences 1 -gap 3s -longest 12s -memory 512MiB -roles "ingest query ingest,query" -writers 1 -reads 15` | 22 | 2,490 | 6,104 | 229 | none |
| f0533b9 | 302 | 240 | `-probes -across -faults "crash killall blackout longoutage queriers receiver edit errors" -zones 1 -roles "ingest ingest query query"` | 17 | 7,343 | 16,051 | 539 | none |
| 7edbda2 | 302 | 200 | `-probes -across -faults "crash killall blackout longoutage queriers receiver edit errors" -zones 1 -roles "ingest ingest query query"` | 14 | 5,776 | 13,092 | 402 | none |
| 6fcbe38 | 301 | 330 | `-probes -across -zones 3` | 27 | 11,223 | 23,803 | 844 | none |
| 01f5ed7 | 202 | 300 | `-probes -across -profile stalls -faults scenes -sequences 1 -gap 12s -zones 1 -roles "ingest ingest query query" -writers 1 -reads 15` | 13 | 5,128 | 11,625 | 579 | none |
| 798b506 | 18 | 150 | `-file -faults term -sequences 1 -gap 3s -longest 2s -zones 1 -roles "ingest ingest ingest query" -reads 10` | 48 | 4,731 | 8,022 | 250 | none |

The first five ran before the fixes that they concern, and show that the witness finds those bugs: REA-2 (P29), WRI-1 (P6, P101), PRO-4 (P38), MET-4 (P1), LOG-1 (P50, P114), LOG-5 and MET-10 (P47, P48),
WRI-3 (P6, P91), and hostile requests and bursts of panels (P35, P53, P54, P98). "Closed" is a tail that gave up and said so, which is [TAI-2](bugs/tai-2-a-tail-that-is-away-closes.md).
The witness at first only counted those, and now fails for them.

- a. The machine was paused, and its clock jumped by 55 s. That accounts for P7, P9, P63, P74, P77 and P78. The witness now calls such a run void.
- b. The machine's clock drifted by 0.8 s, while the witness stamped its rows by the monotonic one. That accounts for P77 and P78. It now goes by the wall clock, as rules do, with the same bounds.
- c. The flood shared three saturated cores with another run and a test. No node served within a minute of the last fault, and rules were up to 8 minutes late: [TES-7](bugs/tes-7-checks-on-crowded-cores.md).
  With those cores to itself, three rows down, it passed. Its P50 was a new bug, [CHK-1](bugs/chk-1-tail-skips-lines-stamped-ahead.md), which has been fixed.
- d. 56% of the blocks that had been written were still there 45 s after the last fault, where the witness allows half. The check was wrong: [CHK-2](bugs/chk-2-many-blocks-left.md).
- e. Other tests shared the cores, and strong reads took seconds. The groups that read what they record fell up to 10 minutes behind, and had not caught up in the 4 minutes that the witness waits.
  Every alert that is shown in the reports is theirs. When they were looked at they showed `err`, so those alerts are late, and it is not known whether they would have come. This is probably TES-7 again. Seed 301 was run once more, at 6fcbe38 on quieter cores, and passed.
  That shows no more than that the failure depends on the load or the timing.
- f. Two tails caught up in part after a blackout and a long cut, and then closed for a gap, which is TAI-2. Each lacked about 600 writes, many of them older than its last line.

Seed 10 was run once more, at 777e306, on eight cores of its own, by one of the authors of the fixes: 44 faults, 27,202 writes acknowledged, 43,703 reads checked and 1,310 alerts that had to fire. Nothing was broken.
That does not show that the cause of its failure is gone.

`pail-lab check` was run too. All of these had two cores, where six are advised. The counts leave out the extreme tenants.

| Commit | Run | Writes acknowledged | Reads answered | Violations |
|---|---|---|---|---|
| 6aee70d | Calm, as [below](#since-the-scheduler), seed 1036342512 | 7,505 | 39,139 | **516 `unavailable`** |
| 6aee70d | Wrong clocks, as below, seed 3582778023 | 7,986 | 32,401 | none |
| 59c83f3 | Calm, the same | 7,392 | 38,217 | **680 `unavailable`** |
| 4d756ab | Calm, its first 100 s | | | **220 `unavailable`** |
| 59c83f3 | [Outside nodes on one machine](bugs/tes-3-check-on-separate-machines.md), 7 minutes, seed 1, with wrong clocks | 11,730 | 45,546 | none |
| about 66c267a | The same for 45 s | | | Void: it was stopped after 3 minutes, beside the run of note c |
| about 1139469 | The same for 45 s, with right clocks | | | none |
| 66c267a | `--seconds 960 --seed 41 --kills 60 --alerts --ingesters 2 --queriers 1 --both 2 --memory 1GiB --node-arg=--compact-interval=5s` | 32,095 | 67,173 | **6 `incident`, 3,273 `unaudited`, 8 `rule-skipped`, 1 `too-few`** |

The last is the only run in which [the same tenants](bugs/tes-4-long-check-got-lighter.md) wrote for over 12 minutes. Its cores could not keep up with the reads: 36% were answered, four nodes did not serve a minute
after the last fault, and the audit ran out of time before it had read all books, or any rule's samples. No answer that it did get was wrong, but it does not show that nothing was lost.

Not run: the three long checks, and the witness's seeds 6, 9, 12, 13 and 15.

## While the last bugs were fixed

These are all the runs since c82c954, in the order of their starts, by someone who wrote none of the fixes. Each had the newest commit of its moment, unless it was meant to show an old bug.
Two to five shared six cores, which were mostly saturated, on a machine that was busy with other tests.

| Commit | Seed | Seconds | Flags | Faults | Writes acknowledged | Reads checked | Alerts that had to fire | Broken |
|---|---|---|---|---|---|---|---|---|
| c82c954 | 301 | 330 | `-probes -across -zones 3` | 26 | 15,258 | 30,124 | 875 | none. See g |
| c82c954 | 15 | 960 | `-across -zones 3` | 74 | 28,411 | 55,503 | 1,920 | **P7 (2), P50 (9), P79 (22)**. See g and h |
| c82c954 | 221 | 420 | `-probes -across -compact 30s -memory 512MiB -writers 2 -zones 3 -roles "ingest,query ingest,query ingest,query" -faults "all abuses spoil"` | 28 | 10,472 | 23,384 | 787 | none. See i |
| c82c954 | 401 | 200 | `-probes -across -profile stalls -faults "latelines latelines editaway termslow" -sequences 1 -gap 12s -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 11 | 4,987 | 8,831 | 408 | **P76 (3), P83 (1), P89 (5), P101 (1)**. See j |
| 07a649e | 402 | 420 | `-profile stalls -faults "badrecord tailaway badrecord" -compact 30s -sequences 1 -gap 5s -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 3 | 6,313 | 9,569 | 678 | **P1 (1), P46 (8), P50 (1)**. See j |
| 07a649e | 6 | 300 | `-faults "term termall termblind cutbucket cutpeers oneway pause outage receiver edit"` | 37 | 8,956 | 21,730 | 505 | none |
| 07a649e | 10 | 600 | `-across -compact 30s -memory 512MiB -writers 3 -zones 3 -roles "ingest,query ingest,query ingest,query"` | 43 | 34,314 | 38,152 | 1,379 | **P7 (140), P50 (627), P74 (57), P76 (2), P79 (34)**. See g and h |
| 07a649e | 12 | 180 | `-file -gap 8s -faults "kill leader spree term termall killall crash queriers pause pauseleader sleep join swap cutpeers partition cutall edit fsck"` | 24 | 6,275 | 11,607 | 346 | none |
| 368b417 | 404 | 240 | `-across -zones 3` | 17 | 12,280 | 22,847 | 609 | **P7 (78), P34 (9), P74 (56), P76 (4), P79 (12)**. The first witness, unchanged: see k |
| e7e58ed | 403 | 240 | `-profile stalls -faults "lateretry badobject" -gap 5s -sequences 1 -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 3 | 4,479 | 9,466 | 475 | none |
| 779b2cb | 9 | 300 | `-faults none -compact 5s -zones 3` | 0 | 9,796 | 23,441 | 465 | none |
| 6c54d5e | 13 | 900 | `-across -profile stalls -sequences 1 -gap 150s -zones 3 -faults "blackout longoutage killall cutall sleep isolate slow latecommits"` | 8 | 24,225 | 53,259 | 1,679 | **P39 (1), P53 (2)**. See m |
| 004ea47 | 401 | 200 | `-probes -across -profile stalls -faults "latelines latelines editaway termslow" -sequences 1 -gap 12s -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 11 | 4,912 | 8,554 | 414 | **P96 (1)**. See l |
| 004ea47 | 221 | 420 | `-probes -across -compact 30s -memory 512MiB -writers 2 -zones 3 -roles "ingest,query ingest,query ingest,query" -faults "all abuses spoil"` | 28 | 10,087 | 21,060 | 807 | none. See i |
| b197d69 | 402 | 330 | `-before OLD -probes -across -profile stalls -faults "kill editaway latecommits term" -compact 10s -gap 10s -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 45 | 5,140 | 5,811 | 688 | **P83 (1)**. See n |
| a71090c | 402 | 420 | `-profile stalls -faults "badrecord tailaway badrecord" -compact 30s -sequences 1 -gap 5s -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 3 | 6,667 | 11,117 | 729 | **P79 (2)**. See o |
| eb36436 | 15 | 960 | `-across -zones 3` | 72 | 16,433 | 24,458 | 1,691 | **P7 (639), P34 (20825), P50 (1), P61 (1), P76 (1), P79 (44), P101 (1), P102 (5), P105 (21)**. See p and r |
| 276b4af | 404 | 240 | `-across -zones 3` | 17 | 5,522 | 10,710 | 607 | **P7 (298), P34 (21687), P79 (38), P105 (21)**. The first witness, unchanged: see p |
| ae1496a | 402 | 330 | `-before OLD -probes -across -profile stalls -faults "kill editaway latecommits term" -compact 10s -gap 10s -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 45 | 6,446 | 5,003 | 626 | **P7 (77), P35 (565), P53 (420), P79 (22), P83 (1), P96 (3), P97 (20)**. See n, p and q |
| 7155ec6 | 409 | 240 | `-across -profile stalls -faults "kill editaway editaway latecommits" -compact 10s -gap 6s -zones 1 -roles "ingest ingest query query" -writers 1 -reads 5` | 17 | 4,512 | 3,661 | 507 | **P53 (73)**. See p |
| e6a4565 | 411 | 240 | `-before OLD -across -zones 2 -roles "ingest ingest query query" -writers 1 -reads 10 -compact 30s -gap 6s -faults "kill latecommits drop late crash outage"` | 34 | 3,236 | 5,512 | 549 | none. OLD as in n |
| 4f36dad | 404 | 240 | `-across -zones 3` | 17 | 8,514 | 17,809 | 603 | none. The first witness, unchanged, alone on three cores |

- g. The groups that read what they record fell behind, by up to 304 s (seed 301), 457 s (15) and 568 s (10), while most others had caught up within a minute. Each late evaluation cost them its own commits and proofs.
  Seed 15 showed it on cores that were not saturated, so want of CPU only made it worse. There the slower group then gained 0.8 s a second, and no evaluation was left out: its alerts were late, not lost. On saturated cores it still lost ground after the faults.
  This is the cause of note e, and was fixed as ALE-5 in ca9eb63.
- h. P50 is tails that closed for a gap, and the lines that they then lacked: TAI-2, which was fixed in 368b417.
- i. The run of note d again. These left 43% and 47% of their blocks, and explain [CHK-2](bugs/chk-2-many-blocks-left.md). From the seed 10 on, the check of blocks is the one that replaced it.
- j. The new faults, on the build before the fixes. They find RUL-9 (P89), ALE-3 (P76, P83), WRI-18 (P101), WRI-9 (P1, P46) and TAI-2 (P50). That P1 is a repair that gave up a record's rows.
- k. This is the witness as it was written for 6aee70d. Its P7, P74, P76 and P79 are all of the two groups of note g. P34 was a new bug, CHK-4: a write that waited for its tenant's series limit was refused only after 20 s.
- l. The faults of note j pass. On saturated cores and with no fault, a tenant got 4,400 rows where its rate allows 4,256. [security.md](../docs/security.md#how-exact-the-limits-are) then excepted a keeper that was 300 ms late, which P96 leaves out. That is the likely cause: [CHK-6](bugs/chk-6-rate-with-a-slow-keeper.md), since mended.
- m. P53 is two reads that got 429 for want of CPU, on saturated cores: TES-7. P39 is [CHK-5](bugs/chk-5-any-read-of-an-uncached-block.md).
- n. OLD is a build of c82c954, which began the store. A P83 there is its own: ALE-3, before the upgrade. Two cases had one name, which at first hid that.
- o. The faults of WRI-9 and TAI-2 pass. The P79 is the witness's fault: a replay found a late sample 3 s before the last kill, and the alert was given no time to end. It now waits for the new nodes to end such an alert.
- p. These four runs, with 22 nodes, were on the same three cores at once, which was too much. The witness itself was often over 0.5 s late, and so were the links that it carries. Reads and writes were refused or timed out,
  and the two large clusters did not serve again while that lasted: TES-7. So these runs neither confirm nor refute the fixes of CHK-4 and ALE-5. Nine minutes into seed 15, before the others had crowded it, no group was over 5 s behind.
  No write was lost or counted twice, and no query was answered wrongly. In seed 15, one SIGTERM took 30 s, and five writes that the starved witness had begun just before another got no reply.
- q. P97 is CHK-7, which the fix of [SEC-24](bugs/sec-24-chosen-names-shared-a-place.md) brought. The upgrade forgot the active series, and from then on a tenant at its limit had 20 of its 60 established ones refused. That is [mended](bugs/chk-7-an-upgrade-forgot-the-active-series.md).
  The first run with these flags shows the same in its record, but had a fault on each time, so it did not count. P96 is CHK-6.
- r. The P50 came before the crowding, and was the witness's mistake. After an outage a tail sent lines that were acknowledged at 208 s, but not yet some of 150 s. The bucket then failed again until the node was killed.
  The rule took a newer line for proof that all older ones had been sent. But no order is promised, and a step of a catch-up takes only a part of each lane. See [the witness's rule for tails](#the-witnesss-rule-for-tails).

**The witness's clock.** Note b moved the whole witness to the wall clock. That was as strict only while the clock did not step back: after a step of under a second, which voids no run, time stood still for that long.
A strong read then owed no write that was acknowledged in that time, and every wait looked shorter. Now only the times that are held against those of rules go by the wall clock, and all else by the monotonic one, as at first.

The three long checks were run on three cores each, where six are advised, and two of them for less than their hour. **All three failed**, with their cores saturated, as in TES-7. No answer was wrong, and no write was seen to be lost.

| Commit | Run | Writes acknowledged | Reads answered | Violations |
|---|---|---|---|---|
| e7e58ed | Kills and clocks: 22 minutes, `--kills 367`, seed 2824206424 | 37,288 | 54,107 of 217,945 | **9 `incident`, 4,392 `unaudited`, 2 `too-few`** |
| ae1496a | Calm: the full 10 minutes, seed 868100288 | 16,633 | 61,056 of 93,948 | **8 `incident`, 12 `refused`, 13,770 `unavailable`** |
| e6a4565 | Alerts: 4 minutes, `--kills 20`, seed 2061239120; 882 alerts had to fire | 15,430 | 34,836 of 87,384 | **9 `incident`, 8 `rule-skipped`, 1 `too-few`** |

The incidents that the reports show are nodes that did not serve a minute after the last fault. The first audit ran out of time with its cores busy decoding blocks, so it does not show that nothing was lost.
The last one found none of the rules' recorded evaluations. It too had used up its time, which is the likely reason, but that was not shown. No alert was lost.

## One run at a time

These are all the later runs, each alone on four cores but for a compiler now and then. The last number is the share of those cores' time that the machine's host took away.

| Commit | Seed | Seconds | Flags | Faults | Writes acknowledged | Reads checked | Alerts that had to fire | Stolen | Broken |
|---|---|---|---|---|---|---|---|---|---|
| 8f1b285 | 501 | 240 | `-across -zones 3` | 17 | 9,507 | 16,984 | 586 | 32% | none. The first witness, unchanged |
| 8f1b285 | 15 | 960 | `-across -zones 3` | 73 | 23,827 | 39,357 | 1,924 | 32% | none, with [the new rule for tails](#the-witnesss-rule-for-tails) |
| 8f1b285 | 402 | 330 | `-before OLD -probes -across -profile stalls -faults "kill editaway latecommits term" -compact 10s -gap 10s -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 39 | 6,684 | 8,943 | 709 | 34% | **P76 (15), P83 (3)**. See s |
| b809676 | 502 | 240 | `-before OLD -rolling -probes -across -zones 2 -roles "ingest ingest query query" -writers 1 -reads 10 -compact 30s -gap 6s -faults "kill latecommits drop late crash outage"` | 32 | 3,611 | 6,284 | 510 | 28% | none. See t |
| 9e2d8e0 | 511 | 330 | `-probes -across -faults edges -compact 30s -gap 5s -profile stalls -sequences 1 -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 6 | 5,930 | 11,070 | 714 | 38% | none. See t and u |
| fc919f5 | 521 | 240 | `-across -zones 3` | 21 | 6,814 | 12,182 | 477 | 25% | none. The first witness, unchanged |
| 97cb374 | 503 | 200 | as for 511 | 2 | 5,359 | 8,481 | 607 | 33% | none. See t and u |
| 821f5da | 522 | 90 | `-across -zones 3` | 10 | 3,561 | 8,036 | 162 | 7% | none. The first witness, unchanged |

- s. OLD is c82c954, as in n, and all 18 are its own ALE-3: they are of the three rounds of edits that its `pail rules` made, by 150 s. The upgrade began at 152 s, and none of the seven rounds after it broke anything.
  No established series was refused, with or without a fault on, so the fix of CHK-7 holds.
- t. The witness holds a tenant to its rate only while nothing fails. Across a restart of all nodes, and across the upgrade, one got up to 5,100 rows where about 4,250 are allowed: under one more burst.
- u. The seeds 511 and 503 were picked beforehand, so that together they deal every kind of these faults. In 511 `pail repair` found no damage, so the deleted record had probably been flushed already. In 503 it made the record again.

Seed 10 was run again at 2bde345, after the fix of ALE-5, by one of the authors of the fixes. It had its 600 s and
`-across -compact 30s -memory 512MiB -writers 3 -zones 3 -roles "ingest,query ingest,query ingest,query"`: 44 faults, 27,391 writes acknowledged, 43,956 reads checked and 1,353 alerts that had to fire. Nothing was broken.

## Two runs at a time

These are all the runs from 2bde345 to f778139 by someone who wrote none of the product's fixes. Two shared six cores, now and then with a compiler or the small checks below. OLD is c82c954.

| Commit | Seed | Seconds | Flags | Faults | Writes acknowledged | Reads checked | Alerts that had to fire | Stolen | Broken |
|---|---|---|---|---|---|---|---|---|---|
| c1f840f | 601 | 300 | `-across -zones 3` | 27 | 10,267 | 19,850 | 700 | 4% | none. The first witness, unchanged |
| c1f840f | 603 | 200 | `-probes -across -profile stalls -faults "abuses kill queriers" -sequences 1 -gap 3s -longest 12s -memory 256MiB -compact 5s -roles "ingest query ingest,query" -writers 1 -reads 15` | 29 | 3,506 | 8,151 | 373 | 0% | none |
| a1f5ddb | 602 | 300 | `-probes -across -faults "latelines editaway edit edit receiver receiver crash queriers outage" -gap 5s -profile stalls -sequences 1 -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 26 | 4,427 | 6,674 | 589 | 1% | none |
| c2d561d | 605 | 300 | `-across -faults "badrecord badrecord badobject spoil latecommits drop kill" -compact 30s -gap 5s -profile stalls -sequences 1 -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 5 | 5,339 | 9,880 | 639 | 1% | none |
| f7555bf | 607 | 240 | `-before OLD -rolling -probes -across -zones 2 -roles "ingest ingest query query" -writers 1 -reads 10 -compact 30s -gap 6s -faults "kill latecommits drop late crash outage receiver"` | 32 | 3,646 | 6,743 | 510 | 1% | none |
| ad55a63 | 604 | 240 | `-probes -across -bulk 500 -compact 5s -memory 512MiB -writers 1 -reads 15 -zones 3 -roles "ingest,query ingest,query ingest,query" -faults "all abuses spoil"` | 18 | 6,144 | 9,091 | 478 | 0% | none |
| 0703708 | 610 | 200 | `-probes -across -bulk 1000 -memory 256MiB -compact 5s -profile stalls -faults "hostile panels kill term" -sequences 1 -gap 10s -longest 12s -roles "ingest query ingest,query" -writers 1 -reads 10` | 18 | 8,773 | 9,734 | 438 | 0% | **P7 (78 of 438), P35 (1 of 5794), P53 (505 of 1019), P79 (38 of 720)**. See v |
| 099c144 | 606 | 300 | `-probes -across -faults edges -compact 30s -gap 5s -profile stalls -sequences 1 -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 3 | 5,875 | 10,296 | 675 | 0% | none |
| 2bde345 | 610 | 200 | `-probes -across -bulk 1000 -memory 256MiB -compact 5s -profile stalls -faults "hostile panels kill term" -sequences 1 -gap 10s -longest 12s -roles "ingest query ingest,query" -writers 1 -reads 10` | 21 | 8,192 | 9,845 | 337 | 0% | **P35 (63 of 5663), P53 (518 of 1012), P93 (2 of 21), P98 (1 of 16)**. See v |
| 4e5b5cb | 611 | 270 | `-probes -across -faults "latelines editaway edit receiver receiver crash queriers outage killall pause" -gap 5s -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 40 | 5,250 | 7,476 | 576 | 0% | **P78 (4 of 1021)**. See w |
| 322bf8e | 609 | 180 | `-across -zones 3` | 13 | 5,738 | 14,073 | 318 | 0% | none. The first witness, unchanged |
| f778139 | 608 | 150 | `-probes -across -faults "rollback nocheckpoint kill pause late cutpeers tails" -zones 2 -roles "ingest ingest query query" -writers 1 -reads 15 -compact 5s` | 13 | 2,793 | 5,763 | 285 | 0% | none |

**No run lost a write, counted one twice or gave a wrong answer. One load was too much for nodes of 256 MiB, in both builds that met it, and in one run two alerts paged twice.**

- v. A tenant flooded nodes of 256 MiB on saturated cores, and went on after the faults. Half of the other tenants' reads then got 429 for want of CPU, as in [TES-7](bugs/tes-7-checks-on-crowded-cores.md), and their rules kept falling behind.
  At 0703708 they were behind before the faults had ended, and alerts were up to 353 s late. That is its P7 and P79. The record shows every alert that had to fire arriving after the last restart, once the witness had stopped waiting.
  One node had 68 merges due: [SEC-29](bugs/sec-29-reads-keep-merges-waiting.md), since partly fixed. With that fix the run [passed twice](#the-latest-runs).
  The run of 2bde345 was made to compare, beside lighter runs. Its alerts were at most 11 s late, since its rules fell behind only after the last had been tripped, and 8 merges were due three minutes after the last fault.
  But a node reached 258 MiB (P98), against 219 at 0703708. Its P93 is two reads that had no answer in 20 s. One run of each does not show whether the later build is slower.
- w. Two samples were acknowledged 35 and 44 s late, across outages. Each alert fired for 8 or 9 s and was resolved. A replay then found that it would have lasted longer, and sent it again, 2 and 4 minutes after its cause had ended.
  That fits 86e9cc9, which [sends such an alert anew](../docs/rules.md#late-rows) lest a route that waits have announced nothing. The witness allows no second start for one cause, and has not been changed. f9aab4a took that back, and the run [then passed](#the-latest-runs).

**100 rolling restarts** of eight real nodes, under strict and buffered writes: `go test -tags large ./e2e -run RollingRestarts -restarts 100 -v -timeout 40m`.

| Commit | Zones | Result |
|---|---|---|
| c1f840f | 3 | Passed: nothing was lost, and every node exited with 0 |
| c1f840f | 1 | **Failed after 61 restarts**, before its audit. A write of the test got another request's timeout, by a race in the test's own client: [TES-12](bugs/tes-12-a-test-got-the-loads-timeout.md) |
| c2d561d, which mends that | 1 | Passed |

Two checks were made by hand at c2d561d, with real nodes, of what the witness does not reach.

- **A dead writer's last record.** Six times an ingester was killed under load and its last record corrupted, with none, one or both of the query nodes restarted. Three of the repairs could not prove the record, and committed its rows again.
  All 352 acknowledged writes, and 12 that were not, showed whole and once on both nodes: after each repair, after the flush and on new nodes. Some had no timestamps. Before a repair a read was right or got 500.
- **Thousands of deleted groups** on a node of 256 MiB, which peaked at 193 MiB after its restart. New groups got 429 for 18 s after 1,500 were deleted, for 88 s after 4,000 more, and for 86 s after a restart. An edit and another tenant's file were taken meanwhile.
  Every deleted alert that had been sent was resolved. Of the 4,000, which were more than the node has room for, 9 evaluations were counted as missed. That led to a fix in 9b730f1, with which this check was not repeated.

## The latest runs

These are all the runs from 46085cc to f14083b by someone who wrote none of the fixes. Each run of the witness had three cores, often shared with the other checks below. OLD is c82c954.
**No run broke a promise.**

| Commit | Seed | Seconds | Flags | Faults | Writes acknowledged | Reads checked | Alerts that had to fire | Stolen | Broken |
|---|---|---|---|---|---|---|---|---|---|
| 46085cc | 701 | 300 | `-across -zones 3` | 22 | 8,640 | 19,893 | 642 | 0% | none. The first witness, unchanged |
| 46085cc | 610 | 200 | as above | 21 | 4,980 | 8,065 | 350 | 0% | none. See x |
| 46085cc | 702 | 240 | `-probes -across -faults "all abuses scenes spoil" -writers 1 -reads 15 -zones 3 -memory 512MiB -roles "ingest query ingest,query ingest,query"` | 24 | 5,499 | 11,528 | 607 | 0% | none |
| 46085cc | 611 | 270 | as above | 40 | 4,275 | 5,401 | 566 | 1% | none. See x |
| 46085cc | 704 | 150 | `-probes -across -file -gap 6s -faults "kill leader spree term termall killall crash queriers pause pauseleader join swap cutpeers partition cutall edit fsck" -writers 1 -reads 15 -roles "ingest ingest query query"` | 31 | 2,627 | 4,733 | 318 | 2% | none |
| 46085cc | 703 | 240 | `-probes -across -faults edges -compact 30s -gap 5s -profile stalls -sequences 1 -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 2 | 4,480 | 8,200 | 571 | 1% | none |
| 8429477 | 706 | 200 | `-probes -across -profile stalls -faults "abuses scenes termblind" -sequences 1 -gap 4s -longest 12s -memory 512MiB -roles "ingest query ingest,query" -writers 1 -reads 15` | 17 | 4,143 | 8,726 | 371 | 1% | none |
| 8429477 | 705 | 200 | `-probes -across -faults "rollback nocheckpoint kill pause late cutpeers tails" -zones 2 -roles "ingest ingest query query" -writers 1 -reads 15 -compact 5s` | 14 | 3,982 | 8,365 | 433 | 3% | none |
| 8429477 | 707 | 150 | `-across -faults none -compact 5s -zones 3 -writers 1 -reads 15` | 0 | 2,767 | 6,542 | 281 | 3% | none |
| 109ce04 | 708 | 240 | `-probes -across -faults "badrecord termslow rollback nocheckpoint latecommits drop" -compact 30s -gap 5s -profile stalls -sequences 1 -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 7 | 4,297 | 7,392 | 459 | 2% | none |
| 109ce04 | 709 | 200 | `-before OLD -rolling -probes -across -zones 2 -roles "ingest ingest query query" -writers 1 -reads 10 -compact 30s -gap 6s -faults "kill latecommits drop late crash outage receiver"` | 29 | 3,476 | 6,887 | 482 | 1% | none |
| f14083b | 610 | 200 | as above | 21 | 4,959 | 8,039 | 350 | 0% | none. See x |
| f14083b | 710 | 180 | `-across -zones 3` | 16 | 7,946 | 18,759 | 489 | 0% | none. The first witness, unchanged |

- x. These repeat the seeds and flags that failed in v and w. A seed does not repeat the timing, so a pass does not show that a failure is gone.
  Seed 610 had only about 250 reads that might not be refused, where the failed runs had over 1,000.

`pail-lab check` ran three times, with every fault and `--node-arg=--compact-interval=5s`. The forty nodes had six cores to themselves. The counts leave out the extreme tenants.

| Commit | Seed | Seconds | Flags | Nodes killed | Writes acknowledged | Reads answered | Violations |
|---|---|---|---|---|---|---|---|
| 8429477 | 731 | 180 | `--wrong-clocks --ingesters 2 --queriers 2 --both 1 --rate 15 --memory 1GiB` | 8 | 2,633 of 3,124 | 12,469 of 14,166 | none |
| 8429477 | 732 | 240 | `--ingesters 34 --queriers 4 --both 2 --memory 512MiB` | 44 | 7,719 of 8,712 | 34,784 of 41,922 | none |
| 109ce04 | 1457122988 | 360 | the same | 85 | 11,048 of 12,629 | 48,473 of 61,151 | none |

`spec/check` passed at 8429477. Two scripts, which are not kept here, checked promises that the witness leaves out. Each had four real nodes that served only TLS.

- **Answers against a model,** while nodes were killed, stopped and paused and the store went down, and then on new nodes. It sent retries in other encodings, samples that conflict, random spans, and times from before 1970 to years ahead.
  It read them back, with lists and searches, at every level (P19 to P22, P24 to P27, P30, P32, P33, P36, P40, P42, P49, P113). It also tried P94, P106, and parts of P72 and P95.
  Nothing was broken with seed 721 (46085cc, 1,078 writes, 16 faults), seed 722 (46085cc on `file://`, 1,402 writes, 10 faults, and the SQL views of logs and spans) or seed 724 (109ce04, 606 writes, 10 faults).
  Seed 720 had planted faults, and failed for each. It also showed that a span without a status comes back with an empty one. OTLP gives both one meaning, and the script has done so since.
- **Staged cases,** once, at 46085cc: a store that ignores either condition, a body of 31 MiB, 120,000 streams, a query past a limit, escapes in a line, expiry, SIGTERM, a flood in an outage, the loss of half the nodes,
  and a lost, a garbled and an old checkpoint while an alert's cause came and went (P31, P45, P60, P64, P68, P70, P82, P103, P107, P108, P110, and P99 for terminals). Nothing was broken.

Not checked in these runs: more than forty nodes (P15), `any` reads in an outage alone (P39), the web page (P99), the examples and outside programs (P112), and the faults `lateretry` and `-before` without `-rolling`.

## The last builds

Testers who had written none of the code then tried to break 46085cc on real processes, and others tried to break each fix. They reported 38 finds, of which about half were gaps in those fixes, or caused by them. Every tester but the one who ran the witness found some, the last one too.
The witness had seen none of them. The worst, [BUC-19](bugs/buc-19-a-node-on-a-copy-joined-the-original.md), lost acknowledged writes.

The last tester ran the witness on a83908d, which lacks one later change of the scheduler and two of recording rules.

| Seed | Seconds | Flags | Faults | Writes acknowledged | Reads checked | Alerts that had to fire | Broken |
|---|---|---|---|---|---|---|---|
| 801 | 300 | `-across -zones 3` | 21 | 9,499 | 20,458 | 642 | none. The first witness, unchanged |
| 802 | 150 | those of 709, a rolling upgrade from c82c954 | 21 | 2,392 | 5,370 | 353 | none |

An author of the fixes made these runs. All shared the machine with others, which kept it up to 98% busy.

| Commit | Run | Cores | Writes acknowledged | Reads answered | Result |
|---|---|---|---|---|---|
| e44b1a9 | Kills and clocks, 60 minutes, 1,000 kills, seed 1372470517 | 6 | 105,755 of 123,676 | 149,547 of 616,203 | **9 `incident`, 2 `too-few`, 20,036 `unaudited`** |
| e44b1a9 | Calm, 10 minutes, seed 1100194091 | 5 | 19,102 of 21,119 | 105,151 of 105,516 | **62 `unavailable`:** reads got 429 in its last 70 s |
| e44b1a9 | Forty nodes, 12 minutes, seed 1457122988 | 3 | 13,872 of 20,608 | 34,682 of 84,745 | **40 `incident`** |
| e44b1a9 | The same | 6 | 22,893 of 26,326 | 74,917 of 132,752 | **41 `incident`, 2,696 `unaudited`** |
| b6bfc97 | Alerts, 12 minutes, 61 kills, seed 3087267238 | 4 | 22,569 of 27,228 | 96,854 of 130,215 | passed: 1,783 alerts had to fire |
| e44b1a9 | Simulation, seeds 1,200,001 to 1,220,000, with 2,000 zoned and 2,000 scarce | | | | **3 failed** |
| 0e3593f | Hostile requests, 60 minutes, seed 3001 | 3 | | | passed, with a peak of 486 MiB of 512 |

**The hour of kills and clocks failed badly.** Only a quarter of its reads were answered, where 1cbfa37 answered 518,178. Its audit ran out of time after 30 minutes, so many of its writes were not shown to be kept.
The auditing nodes dropped their caches for want of memory. The cause was not traced, and a regression is not ruled out.

One seed had an `any` read that understated its age, which is [fixed](bugs/rea-10-the-age-of-a-read-that-had-failed.md). Two [did not come to rest](bugs/tes-16-two-seeds-do-not-come-to-rest.md).
The run with alerts was not made for its full hour. The race detector ran at b6bfc97 on `client`, `api`, `access`, `sched`, `catalog` and the simulation's tests of copies, and found one race, inside a test.
In the tests of `cluster` it ended with a segmentation fault in the runtime, which was not traced.

No other run gave a wrong answer, and no audit found a write lost. But the audit on six cores ran out of time beside compilers and simulations, so it says nothing of the writes that it did not reach.
The incidents are nodes that did not serve a minute after the last fault: [OVE-1](bugs/ove-1-forty-nodes-on-three-cores.md). The calm run's refusals fit [TES-7](bugs/tes-7-checks-on-crowded-cores.md), and were not traced.

## The witness's rule for tails

`TestATailWhoseNodeIsKilledInAnUnevenCatchUpGoesOnWithEachLineOnce` makes a tail send newer lines before older ones, kills its node, and goes on from the cursor. No line is missed or doubled.
So the witness no longer takes lines for proof if they came after a silence of 5 s, and faults were on from then until the tail ended. In the record of seed 15 that drops 396 of 10,081 checks.
In their place one more tail goes on from its cursors for the whole run, at any node, and often hangs up in a catch-up. It is owed every acknowledged line once, however late, up to the very last.

## Since the scheduler

These runs were at c771f6d, each made once, by someone who wrote none of the code. **No write was lost or counted twice and no answer was wrong, but
the first three failed.** The counts leave out the extreme tenants.

| Run | Faults | Writes acknowledged | Reads answered | Violations |
|---|---|---|---|---|
| Calm, 4 minutes, seed 1036342512 | none | 7,467 | 39,144 | **18 `unavailable`** |
| Wrong clocks, 4 minutes, seed 3582778023 | 23 nodes killed, 3 pauses, 12 cuts, 1 outage, 57 clock jumps | 8,188 | 25,335 | **2 `incident`** |
| [Forty nodes](#forty-nodes), 12 minutes, seed 1457122988 | 85 nodes killed, 5 pauses, 17 cuts, 2 outages | 9,153 | 36,650 | **6 `incident`, 10 `bad-status`, 2 `unaudited`** |
| Alerts, 2 minutes, seven nodes on eight cores, seed 1711910669 | 10 nodes killed, 3 pauses, 9 cuts, 1 outage; 414 alerts had to fire | 5,215 | 25,244 | none |
| Simulation, seeds 820,001 to 821,500, with 150 zoned and 150 scarce ones | 11,672 nodes killed, 1,391 pauses, 1,385 partitions, 416 outages | 65,217 | 127,367 | none |

The first two had `--zones 3 --ingesters 6 --queriers 3 --both 1 --memory 1GiB`. Each had four cores, not the six that are advised, and other tests could run on them too.

- In the calm run, ordinary tenants' reads got 429 for want of CPU, all in the last 8 s before the audit.
- With wrong clocks, the last fault killed all nodes and emptied their directories. A minute later a third of the reads were still refused or timed out, and two nodes had not answered
  their strong read of metrics. One of them refused it 12 times in a row. Writes were acknowledged throughout.

Both runs slowed down at the same moment, which points to the machine. But no run on idle cores, and none of the older version, tells its share from Pail's.

## Three zones

These shorter runs came after ingesters began to take turns, and all passed. The checks had `--zones 3 --ingesters 6 --queriers 3 --both 1`
and every fault, on six cores that they shared with the simulation. The counts leave out the extreme tenants. No calm run was made,
so the rules `refused` and `unavailable` were not tried.

| Run | Faults | Writes acknowledged | Reads answered | Violations |
|---|---|---|---|---|
| 8 minutes at a4836a3, seed 879876109 | 25 nodes killed, 7 pauses, 20 cuts, 3 outages | 14,068 | 64,082 | none |
| Alerts, 4 minutes at a4836a3, seed 2504766905 | 14 nodes killed, 4 pauses, 15 cuts, 2 outages; 620 alerts had to fire | 7,519 | 38,896 | none |
| Wrong clocks, 200 s at e2964fe, seed 3606291807 | 13 nodes killed, 3 pauses, 9 cuts, 1 outage, 55 clock jumps | 6,057 | 29,249 | none |
| Simulation at a4836a3, zoned seeds 1,700,001 to 1,700,300 | 5,683 nodes killed, 442 pauses, 803 cuts, 79 outages | 13,725 | 26,243 | none |
| Simulation at e2964fe, seeds 710,001 to 710,900 and 90 zoned ones | 6,121 nodes killed, 715 pauses, 1,595 cuts, 282 outages | 35,498 | 69,526 | none |

## Forty nodes

The refusal of nodes that are cut off needs over 32 nodes. **At c771f6d, forty nodes on six cores collapse after a large fault, and take minutes to recover.**
Its causes in the store and among the leaders have since been mended. On three cores the check now acknowledges two thirds of its writes instead of 16%, but [it still fails](bugs/ove-1-forty-nodes-on-three-cores.md).

**It failed at 2bde345 on six cores too, with 40 `incident`.** One of the authors of the fixes ran it for 6 minutes, with the same seed. It killed 85 nodes, and acknowledged 10,154 of 12,840 writes and answered 28,703 of 59,893 reads.
The incidents that the report shows are nodes that did not serve a minute after the last fault. No write was lost, and no answer was wrong.

**It still failed there after [OVE-6](bugs/ove-6-long-reads-ended-too-late.md) and [OVE-7](bugs/ove-7-standbys-slowed-the-leader.md).** Four runs were made as the parts of those fixes were added, and had 5, 18, 2 and, with all parts, **14 `incident`**.
One more, before them, was profiled and stopped. None of the four lost a write or gave a wrong answer. In the last, the cores were full and two reads in three got 429, so not every node had answered a read of each signal in a minute.
A run of 80 s of cuts between forty nodes on three cores took writes again within its minute, after 45 s. What follows is of the older builds.

```sh
bin/pail-lab check --seconds 720 --seed 1457122988 --ingesters 34 --queriers 4 --both 2 --memory 512MiB --node-arg=--compact-interval=5s
```

The nodes, the store and the checker kept the six cores busy, with a little of other tests' work. Of 25,880 writes only 9,153 were ever acknowledged, and of 86,227 reads
36,650 were answered. The older runs below acknowledged far more in proportion, so this may be a regression, though no run compared the two side by side.

| From | To | It began with | Meanwhile |
|---|---|---|---|
| 10 s | 270 s | Cuts of the links between nodes, from 5 s to 42 s. All nodes were killed at 177 s | No write that was sent from 70 s to 160 s was acknowledged, and no read from 180 s to 230 s was answered |
| 300 s | 380 s | An outage of the store, and then a partition for 25 s | About 1% of attempts to write succeeded |
| 510 s | 780 s | Cuts of links, a partition and an outage. The last cut ended at 644 s | The same, but for half a minute around 590 s |

Most reads were refused for want of a proof. Requests to the store went unanswered for many seconds, and 21,585 connections waited for one of its descriptors.
So the nodes probably keep the store overloaded once they have turned to it, but no profile was taken. Every node served again in the end.

- The incidents are two nodes that were not ready two minutes after a start, and four that exited with status 1 after SIGTERM.
- The `bad-status` are lookups of extreme traces that got 422 for the limit of 32 MiB on a query, which follows from 512 MiB of memory. So two extreme writes could not be audited.

### Before the scheduler

Two runs of Pail at 1cbfa37 had 34 ingesters, 4 query nodes and 2 with both
roles, each with 512 MiB, for 18 minutes on six cores, with the seed 1457122988. **Both failed, because the lab ran out of open files. The second also
shows that so many nodes on so few cores can take minutes to recover.** In neither was a write lost or counted twice, or an answer wrong, and `pail fsck` passed.

| Checker | Faults | Writes acknowledged | Reads answered | Refused as cut off | Violations |
|---|---|---|---|---|---|
| 1cbfa37 | 216 nodes killed, 5 times all at once, 14 pauses, 52 cuts, 4 outages of the store | 30,935 | 140,625 | 3,727 attempts to write, 6,423 reads | 3 `incident`, 5 `early-ack` |
| cfcce0a | 213 nodes killed, 5 times all at once, 13 pauses, 48 cuts, 5 outages | 26,740 | 113,243 | 16,919 attempts to write, 10,942 reads | 1 `incident` |

**The first run.** Every link passed through the checker, and it met its limit of 20,000 files whenever all nodes restarted, and when every link was reset.
Each incident is a "too many open files" of the checker's own. Two were its requests to begin and end a fifth outage. So the store stayed
up for 0.3 s in which the checker took it to be down, and the five `early-ack` are writes of that moment. Five minutes with 46 nodes at c27d843,
on shared cores, had failed for want of files too: 5 `incident`, and nothing else.

**The second run** had a [mended checker](history-checker.md#forty-nodes-and-20000-descriptors), which held at most 8,000 files.
The incident is that the stand-in reached 20,000, by its log within one second, 1,049 s into the run. The links may take 18,000. Four nodes were
joining just then, and those call the store without a link, on up to 512 connections each. That is not mended, and the run was not repeated.

Two things in its history break no rule, since every node served 31 s after the last fault. But they are slow.

- After the five kills of all nodes, no read was answered for 29, 15, 47, 55 and **154 s**, with the load and smaller faults going on. The last gap began 100 s before
  the shortage of files. In it 8% of attempts to write succeeded, and most reads were refused as cut off or for want of a proof. Requests to the store timed out,
  those for checkpoints too. In the first run, whose checker shed connections, each gap was under 30 s.
- With every link reset, the refusals as cut off ended after about 12 s, but service did not return in full:

| Every link reset for | Reads answered meanwhile | Attempts to write acknowledged | Nine reads in ten answered, after mending |
|---|---|---|---|
| 19 s | none from 2 to 10 s, then a quarter | few from 4 to 10 s, then four in five | 4 s |
| 26 s, right after a cut of 25 nodes | 37 of 2,074, though none was refused as cut off | 216 of 4,636 | 37 s, with a partition of 5 s in between |

The first run was alike: almost no read was answered in those two cuts, nor for about 20 s after the second.
The likely cause of both is that nodes without peers turn to the bucket all at once, and the nodes, the store and the checker share six cores.
No profile was taken, and no run with more cores tells Pail's share from the machine's.

## Later runs: hundreds of nodes

The table has every run, with the seconds until the last node had served. The machine was busy with other tests, on other cores.

| Build | Nodes | Cores | Start | Outage | Silent links | Reset links | A third lost | Most descriptors | Audit |
|---|---|---|---|---|---|---|---|---|---|
| c82c954 | 208 | 5 | 5 | **78** | **102** | **115** | 17 | 13,269 | stopped |
| With the pings, hedges and timed-out lanes of [FLE-1](bugs/fle-1-208-nodes-after-a-fault.md) mended | 208 | 5 | 4 | 18 | 58 | stopped | | 9,139 | |
| And its surveys, searches and lone lanes | 208 | 5 | 5 | | 17 | **64** | | 9,627 | no violation |
| And its rival standbys | 208 | 5 | 4 | | | 13 | | 5,135 | stopped |
| The same | 1,000 | 5 | **never ready** | | | | | | |
| 15976fe, which also mends [FLE-2](bugs/fle-2-ports-used-up.md) | 208 | 5 | 4 | 7 | 51 | 11 | 15 | 8,742 | no violation |
| 15976fe | 1,000 | 5 | **stopped** | | | | | 8,622, of four samples | |
| ae1496a, on a far busier machine | 208 | 5 | 11 | **none in 180** | | | | 3,338 | not reached |
| 0be3906, as busy, and with compilers and small tests on its cores | 208 | 5 | 55 | **none in 180** | | | | 2,838 | not reached |
| 15976fe again, right after that and beside the same | 208 | 5 | 20 | **none in 180** | | | | 5,938 | not reached |

**208 nodes passed one whole run, and failed the next three. A thousand have not been shown to pass.** The build that passed fails too on a busy machine, where its idle nodes take 1.1 cores.
Those of 0be3906 took 1.5, and whether the build or the machine made that difference is not known.

Five cores cannot hold a thousand: 208 idle nodes and their store take 0.7 to 0.9 cores, so a thousand take about four before they do anything.
Of that a third is Go's runtime waking for timers and heartbeats, and most of the rest is their polls of the store and the heartbeats themselves. In the last run 617 had opened the store after 100 s. To give a thousand what the 208 had takes 24 cores, and about 40 GiB.

## Runs on separate machines

**The last such run, of seven minutes at 1cbfa37, failed with two `incident`s**: two of its four nodes were not listening a minute after the last fault. Their logs show no
error, and fewer starts than the script of faults should have made, so that script probably did not restart them. That is not proven, and the run has been repeated
only [on one machine](bugs/tes-3-check-on-separate-machines.md), where it passed. Its 12,350 acknowledged writes and 40,800 answered reads had no other violation, under kills, pauses, one-way cuts and wrong clocks.

The one before, at 75795fc, had no violations. Four nodes on four machines were killed at least 37
times in all, paused, given clocks up to many minutes off, and cut from each other and from the store, one way too. At the end all lost
power at once. It had 12,300 acknowledged writes, 5,800 of them sent more than once, and 63,900 answered reads.

## The long checks after b2bf69e

Each ran once, with its audit, on a machine whose other cores were busy. The counts leave out the extreme tenants.

| Run | Commit | Seed | Cores | Nodes killed | Writes acknowledged | Reads answered | Violations |
|---|---|---|---|---|---|---|---|
| Kills and clocks, 60 minutes | 7267531a | 1372470517 | 6 | 1,001 | 104,822 of 122,222 | 448,785 of 603,575 | none |
| The same | dd706509 | 618939593 | 6 | 1,000 | 105,359 of 122,268 | 459,445 of 604,577 | none |
| Forty nodes, 12 minutes | 76078215 | 1457122988 | 3 | 171 | 19,360 of 23,357 | 93,627 of 111,441 | none |
| The same | 76078215 | 4293190183 | 3 | 169 | 18,906 of 22,216 | 88,264 of 107,289 | none |
| The same | 4131f2e2 | 558954922 | 3 | 168 | 19,565 of 23,627 | 85,304 of 112,600 | **1 `incident`** |
