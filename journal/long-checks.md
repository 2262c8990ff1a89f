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
