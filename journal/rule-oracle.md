# Judging the rules from outside

**The problem.** The engine of b2bf69e passed 325 seeds of a comparison with a run without faults, and one kill still gave a false page.
That comparison drew no reader of a later rule, no late row and no edit of `query_offset`. It compared only the last word on each alert, and no stale marker. It also used the engine's own types, so it could not judge another engine.

**The choice.** `internal/rules/oracle` sees only commits, the bucket and Alertmanager. A seed's world is played calm and with its faults, on a test's own clock.

| Option | Why not alone |
|---|---|
| Compare with a calm run | Both can be wrong. An engine whose `for` is 10 s short agrees with itself. |
| Compare with a model | A model of edits and moves would be a second engine. It is 150 lines without them, so it judges only files that are never edited. Edited ones have a rule `ticks`, whose series must have no gap. |
| Demand the same pages under late rows | An evaluation may rightly fire for want of a row. So every episode that all rows give must be shown, but false pages are judged only where fewer rows can only give fewer alerts. |

Each node has its own copy of the commits, and sees none until its strong read. With one shared copy, a successor that read before catching up on its own commit would pass.
A fault's luck is a hash of the call and its time, so a seed repeats but for the order of goroutines within one instant.
At first the keys of rule files were random, and so was the luck of reading them. Of 40 worlds that were each played twice, 22 had some step at another time. With fixed keys 2 do.

**What it catches.** The engine of b2bf69e failed 59 of 400 seeds, with the checks for records left out and before the corrections below. These faults were planted in the new one, each alone:

| Fault | Seeds of 60 that fail |
|---|---|
| samples are published before the put | 57 |
| samples need no put | 52 |
| alerts are sent before the put | 44 |
| `for` is 10 s short | 20 |
| the record lacks the ledger, or the series | 16, 15 |
| no rule waits for another group | 13 |
| a successor does not publish the record, or does not read what it has published | 12, 1 |
| a successor forgets pending alerts, or unsent ends | 7, 5 |
| only the first follower runs | 4 |
| the record is put without a condition | 0 |
| no rule waits within its group | 0 |

The last two passed because rivals nearly always read the same rows, and the queries of one instant all had the same luck.
Contests were added for that, in which every node evaluates every group while lines keep coming late. Of 10, they fail 7 and 1.

**Where the judge was wrong.** It first demanded these, which nothing promises:

- that an episode is shown for the time by which a raised `query_offset` paused its rule;
- that no page is cut by an earlier episode's end, which a paused node was sending, and that two nodes' requests never cross on the way.

Some things are not judged. After an edit that a node has yet to read, or with both edits and late rows, what is evaluated is left to chance, so only the invariants and the final state are.
There is one Alertmanager, and no rule reads a group with a longer `query_offset`.

**Upgrades.** The same rig, run in b2bf69e, saved five stores with alerts that are pending, firing, owed and unsent. The present engine goes on from each, and must agree with a calm run of its own.

## Narrowing the judge to the manual

The judge was corrected several times after its first failures. A reader who wrote none of it found allowances wider than docs/rules.md.

| It allowed | It now demands |
|---|---|
| A page that a waking node cut short was excused its whole length | A minute is excused |
| A second page within 50 ms of an end, in any world of two nodes | Two senders, within a minute of a fault or an edit |
| Only an episode's first end was compared | Every end, and that none is missing before the first fault or edit |
| All raises of `query_offset` were taken off every rule's episodes | Those of its own group, during the episode |
| Every series got a minute to end | Its group's longest interval |
| One pause, rival or failure of Alertmanager excused every second page of its run | The page begins within a second of a pause, or 2 minutes of that failure. A rival excuses none |

Two episodes may still be sent as one after a fault. The manual now says when, and the judge does not check its minute, which two tests of their own do.
The narrower judge failed seed 283, in which a successor announced an alert again after its end. [The engine was mended](sending-alerts.md#alerts-that-fired-again-after-their-end).

## Sweeps

Each is `-run 'TestSeedsAgree|TenMinutes' -seeds 5000`, on four cores.

| From | Engine | Outcome |
|---|---|---|
| 1000000 | 8170ebf0 | 7 of 5,000 differed ([ALE-55](bugs/ale-55-more-seeds-that-differ.md)), and 5 of 834 sieges, of which four [paged again](bugs/ale-56-sieges-that-page-again.md) |
| 2000000 | with ALE-52 and ALE-54 fixed | Stopped after about 2,400, of which 3 differed. Two were faults of the fix of ALE-52 |
| 3000000 | with all but one of those mended | Stopped after about 200, to mend that one |
| 4000000 | with that mended | Stopped after about 800, to mend a siege |
| 5000000 | with ALE-55 fixed | 5 of 5,000 differed, and 1 of 834 sieges, 5000288. All but 5003259 were [mended at once](bugs/ale-56-sieges-that-page-again.md) |
| 6000000 | with the first fixes of ALE-56 | 2 of 1,500 differed, and 2 of 500 sieges. 6000258 ([ALE-57](bugs/ale-57-a-move-to-a-shorter-offset.md)) and siege 6000133 were among them |
| 7000000 | with more of them | None of 900 differed, and 1 of 150 sieges ([ALE-58](bugs/ale-58-two-seeds-that-page-again.md)) |
| 9000000, on eight cores | with all but the fix of 8000095, and with a second read before ends and a judge that excused siege 6000133, of which neither was kept | 1 of 5,000 differed ([ALE-59](bugs/ale-59-a-waking-node-keeps-old-rules.md)), and 1 of 834 sieges, 9000404 |
| 11000000 | with the first bridges | Stopped after 1,200, of which 2 differed, and 1 of 200 sieges. All three were [faults that bridges brought out](bugs/ale-57-a-move-to-a-shorter-offset.md) |
| 10000000 | with those mended | Stopped after 1,000, to mend 10000038 |
| 10000000 | 8dd51c08 | None of 5,000 differed. Of 840 sieges, 2 did: [ALE-60](bugs/ale-60-a-short-removal-that-no-node-saw.md) and [ALE-61](bugs/ale-61-a-past-writer-closes-a-cycle.md) |

The mends of ALE-56 were once taken back, because siege 12 then paged twice in every run. That was [a crossing of two nodes' requests](bugs/ale-58-two-seeds-that-page-again.md).

## A plain reference

A comparison with a calm run cannot see an edit that breaks both runs alike. So a second check evaluates each rule on the complete rows, with none of the engine's code, and holds the pages against those episodes:
`go test ./internal/rules/oracle -run AgreeWithTheReference -from N -seeds M`.

A second reader found that its judge allowed more than the manual. It was narrowed:

| It allowed | It now demands |
|---|---|
| Any delay and any end, if rows were late | The page within a minute or an interval of rows that are under 2 minutes late, or else by the second replay. The end within the page's hold of that |
| Any page but the first to be early, and any to be 15 s short | Each no earlier than its own rule's offset allows, and at most a second short |
| Twice the pages, if they were marked as lengthened | One such page, after the late rows, if the one before had not outlasted every wait or its cause went on |
| Any alert to be in doubt after any deletion | Only an aggregate that reads the deleted time |
| An aggregate's late alert to be lost after a deletion and any edit | Only if late rows came before the replay that follows the deletion, or an edit of that rule ([rules-9](bugs/rules-9-a-deletion-stopped-replays.md)) |
| 90 s between two repeats | A minute |
| Outages of dead nodes with one node | Any number |
| A page never to end, if its end was due after the world's | The world is played again until that end is due, and no page may be open then |
| The rig's refusals of a node that has yet to follow an edit to count as an outage, or to make one longer | Only the waits of the edit and of the outage themselves |

It is still wider than the manual in three: it counts intervals and waits at their longest, it grants the senders' 50 s after any outage, even a short one and even to a plain threshold, and a deletion ends 10 s before it is made.

The seeds below 12,000 served to mend the engine. With the narrower judge, these disagreed when they were first played:

| From | Seeds | Disagreed |
|---|---|---|
| 4000 | 400 | 2 |
| 5000 | 600 | 10 |
| 6000 | 600 | 2 |
| 7000 | 700 | 7 |
| 8000 | 700 | 2 |
| 9000 | 1,000 | 3 |
| 10000 | 700 | 3 |
| 11000 | 800 | 4 |

Most were faults of the engine ([reference-4](bugs/reference-4-late-rows-across-edits-paged-twice.md), [reference-6](bugs/reference-6-more-seeds-that-disagreed.md)), a few were the judge's, and [five are open](bugs/reference-7-rare-worlds-that-disagree.md). Of 2,000 new seeds from 20000 on, 1,996 then agreed. The other four are open too.
A seed repeats only but for the order of goroutines. Seed 8038 failed in one run, and in none of ten more.
