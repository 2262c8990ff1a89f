# The long checks during the fixes after 872a33df

All ran on one machine of 32 cores that had other work, at a load average of 70 to 160. [Recovery and forty nodes](recovery-under-load.md) have their own page.

| Check | Commit | Result |
|---|---|---|
| The hour of kills and clocks, seed 2758604456 | e9a7d868 | 1,001 kills and no violation. Its audit took about 25 minutes, and got more cores after 18 |
| The hour of alerts, seed 2732841968 | 985cc4c3 | 300 kills, 8,930 alerts that had to fire, and no violation. Its audit had more cores |
| The 134 scripts of the reported bugs | e9a7d868 | 123 pass. Nine show known issues: K10, W1 with W15, BUC-13, WRI-20, CHK-5, WRI-21, WRI-3, CHK-11 and review-3. Two lacked a program, and passed with it at a8a6bc96 |
| Default settings, and a store of 872a33df | a8a6bc96 | pass |
| The property tests of 18 packages, with new seeds and 300 cases each | a8a6bc96 | pass |
| The simulation, with `-replay -seed 31001` | a8a6bc96 | passes |
| The witness's suite, with 310,000 added to each seed | a8a6bc96 | 19 of 22 runs pass |

The witness's three failures:

- **Seed 310005, P79.** After two rollbacks of the checkpoint, 8 alerts had not ended 240 s after the last fault. That build kept a rule's alerts firing through an outage whenever another of them fired, and then held them for as long again.
  That was found by reading. The mechanism is gone since fa4304a0, and `TestAnAlertThatFiresAfterAnOutageMakesNoOtherLonger` guards that.
- **Seed 321104, P47 and P160.** The witness was wrong: [TES-22](bugs/tes-22-the-witness-rounds-a-tie-otherwise.md).
- **Seeds 321104 and 310401, P51 and P35.** 21 and 2 writes got 503 for want of CPU, while the whole of CI ran on the same cores. That this was the only cause is not shown.

The hour of kills at 9b1a016c, with seed 1728552133 on six cores, had 1,002 kills and no violation.

## The last builds

| Check | Commit | Result |
|---|---|---|
| The hour of kills and clocks, seed 2336446547 | e30feb4e | no violation |
| The hour of alerts, seed 410771474 | e30feb4e | **9 `incident`, 8 `rule-skipped`, 1 `too-few`**. Its four cores were full. See [below](#the-hour-of-alerts-again) |
| The witness's suite, with 420,000 added to each seed | 66448925 | 21 of 22 pass. Seed 420013 broke P35 and P39 by refusals for CPU, on shared cores, and had no control |
| The 134 scripts | 7478ae4e | The same nine show known issues. One lacked a program, and passed with it |
| Stores of all four formats, default settings, forty nodes with seed 942660116, and the simulation with seed 42001 | e986228d | pass |

The calm check was not run.

## The hour of alerts again

Seed 410771474 passed on 32662158, with the same kinds of faults and no violation. It killed 300 nodes, and all 8,795 alerts that had to fire were sent. The audit took about 15 minutes.

It had six cores of a crowded machine, where the failed run had four. So it does not show that nodes on four full cores now serve again within a minute.
That build lacks the later fixes of alerts, and the checks that came with them.

A new seed, 775821190, drawn beforehand, then passed on 3012ee29, which has those. It had six cores again and killed 301 nodes. All 8,946 alerts that had to fire were sent, and the audit took 16 minutes.
That build lacks the repeats of young alerts, sheets and the tick.

## The runs that were published while format 5 was built

These are the latest runs of [the long checks](../lab/check/README.md#the-long-check), on a machine whose other cores were busy.

| Run | Commit | Seed | Cores | Nodes killed | Writes acknowledged | Reads answered | Violations |
|---|---|---|---|---|---|---|---|
| Kills and clocks, 60 minutes | e9a7d868 | 2758604456 | 5 | 1,001 | 104,933 of 122,013 | 407,750 of 606,641 | 0 |
| Alerts, 60 minutes | 32662158 | 410771474 | 6 | 300 | 107,452 of 129,714 | 522,085 of 633,624 | 0 |
| Alerts, 60 minutes | e30feb4e | 410771474 | 4 | not recorded | not recorded | not recorded | **18** |
| Alerts, 60 minutes | 985cc4c3 | 2732841968 | 5 | 300 | 105,482 of 123,527 | 451,043 of 608,368 | 0 |
| Forty nodes, 12 minutes | 0f996f70 | 581577654 | 3 | 129 | 17,398 of 22,217 | 57,252 of 102,677 | **19** |
| Forty nodes, 12 minutes | 0f996f70 | 1503166627 | 3 | 129 | 17,639 of 22,854 | 61,018 of 104,891 | **5** |
| Forty nodes, 12 minutes | 0f996f70 | 992904182 | 3 | 131 | 21,377 of 24,367 | 99,354 of 118,360 | 0 |
| Forty nodes, 12 minutes | 0f996f70 | 1508464540 | 3 | 168 | 19,600 of 23,513 | 70,699 of 112,402 | **1** |
| Forty nodes, 12 minutes | 0f996f70 | 3218590688 | 3 | 130 | 20,614 of 24,426 | 85,698 of 115,216 | **1** |
| Forty nodes, 12 minutes | just before 9578d3da | 2268255958 | 3 | 170 | 19,623 of 23,603 | 84,019 of 112,969 | 0 |
| Forty nodes, 12 minutes | just before 9578d3da | 14728474 | 3 | 170 | 19,735 of 23,410 | 84,625 of 113,893 | 0 |

**The hour of alerts on e30feb4e failed,** with 9 `incident`, 8 `rule-skipped` and 1 `too-few`, and no lost alert. A short run on one core gave the same counts: the nodes did not serve within a minute of the last fault, which is a real failure.
The other nine came from a checker that took unread samples for missing ones. The same seed passed on 32662158, with two more cores, and so did a new one on 3012ee29.

**Four of the first five runs of forty nodes failed,** and the two later ones passed. A minute after the last fault, some requests still timed out or were refused ([OVE-1](bugs/ove-1-forty-nodes-on-three-cores.md)). No write was lost and no answer was wrong.

The run without faults ran on a much older build.
The journal has [the earlier runs](earlier-checks.md), and [those of the witness](outside-checks.md).

## The last checks of format 5

All seeds were drawn beforehand, and no run was repeated. The hours had six cores each. Their audits got more cores for their last three minutes.

| Check | Commit | Result |
|---|---|---|
| The hour of alerts, seed 476069638 | da2fac69 | No violation. 301 kills, and all 8,943 alerts that had to fire were sent |
| The hour of kills and clocks, seed 550940545 | da2fac69 | 1,000 kills, and **one violation,** which was the checker's. See below |
| Forty nodes on three cores, seeds 15064569 and 1838435394 | c6b9776e | No violation |
| Forty nodes, seed 1088438903 | c6b9776e | **27 violations.** A minute after the last fault, reads at some nodes still timed out. Nothing was lost and no answer was wrong. That is [OVE-1](bugs/ove-1-forty-nodes-on-three-cores.md), which stays open |
| The 153 scripts of reported bugs | c6b9776e | 135 pass. Nine show the stated limits, as before. Nine more expect what format 5 has changed on purpose, or can no longer set their scenes: guards-3, rules-10, and operator-5, 7, 8, 9, 12, 13 and 17 |
| Default settings, reported requests, and stores of formats 2 and 4 | c6b9776e | Pass |
| [The witness's suite](outside-checks.md) | da2fac69 | All 30 runs pass, and so do eleven on later commits |

da2fac69 lacks the fixes of exports, of resends after an outage, and of routing-1 to routing-6. The hours were not run again after those.

The checker fails a run whose logs have the word "damaged". One node had logged `list damaged/ has been failing for 8s` during an outage of the store, and that folder is new in format 5. No other line of any log matched.
The checker now passes over those two words, and nothing else. The run was not repeated.
