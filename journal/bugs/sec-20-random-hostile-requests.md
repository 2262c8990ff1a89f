# SEC-20: random hostile requests take a node past its memory

Status: open

With [the door](../the-door.md), the marked test passed in the one run that was made, with a peak of 433 MiB. The hour was not run, and nothing under "What is left" was mended.
So that test shows the bug only by chance. sched `TestBugAMergeOfTwoLargeBlocksBesideFullTailsStaysWithinTheBudget` always shows the last cause that was found: the accounts of a node of 512 MiB come to 411, of a budget of 384.

**Attempt.** A merge that had taken memory without room waited until the node was within its budget again. That test then passed, and so did the scheduler's other tests of merges.
But cached metrics fill their part of the tails for good. Beside them, a merge that needs 93 MiB had not begun after an hour on nodes of 192 and 256 MiB, nor one of 192 MiB on 512. Blocks would pile up for ever, so it was undone.
To have the tails drop cached rows for a merge was not tried. It would not help where they are full of unflushed lines, as in the run that failed.

**Found by** the generator of hostile requests, in its first run.

**How it showed.** Four clients send random queries, writes and rule files of `lab/extreme` to a node of 512 MiB, beside a quiet tenant. In its first run of a minute the node reached 560 MiB.

**Test.** cmd/pail `TestLargeRandomHostileRequestsHarmNeitherTheNodeNorAQuietTenant`, with `-hostile-for` and `-hostile-seed`.

**Seed 78** took the node to about 700 MiB or more in three runs of three. Nine tenths of the heap belonged to about 110 groups of alerting rules that were running at once, each holding
its query's answer and the alerts made from it while it waited for a core to expand templates.
Neither was charged. And a pass that had computed for 20 ms became a long read, which moved its 2 MiB to another account and let one more pass in, until the node had nothing free.

**What is fixed.** All of a tenant's passes draw on one account, which has at most half of the free memory, and pay there for answers (those of templates too), new alerts and writes.
A pass that finds no room gives all back, and the next waits for twice as much before it makes the same evaluation. A group reserves what its last pass needed. One that has reserved a sixteenth of
`--memory` always goes on, and what it takes without room is told to the node's account of rules. Test: rules `TestPassesPayForWhatTheyHoldAndWaitForRoom`.

**Seed 102** left the node busy for over a minute after the rule files were deleted: passes went on through all the rules of their deleted groups. They now stop. Test: rules `TestThePassOfADeletedGroupStops`.

**Seed 105** reached 502 MiB, with 140 MB in the lists of records that metric scans pin in the tail. A scan now borrows that memory. Test: metrics `TestAScanPaysForWhatItPinsOfTheTail`.

**The generator was too narrow.** It had no reads of traces, no listings, no tails, four of the ten ways to write, and every client read its reply. Two more clients now send all of those,
over HTTP/1 and HTTP/2, and may stop amid a body or never read. The first four send what they did. The wider test found five more causes.

**Seed 2001** reached 505 MiB with 345 live. Go gives up on its memory limit once the collector needs half of the cores. Now the scheduler gives out no cores while the process is past that limit,
until the garbage is collected. What is past the limit even then is taken from the budget for 5 s. Test: sched `TestGarbageCannotOutrunTheCollector`.

After 8 minutes that seed had a write of the quiet tenant refused. A flush, a scan and a write may each run without room, which left less than none. Now accounts that hold little
always have some room between them. Test: sched `TestAModestTenantHasRoomWhileOthersHaveOverdrawn`.

**Seed 2002** reached 510 MiB, with 174 MB in the decoders of log blocks. A scan paid for its own row groups, but held the buffers that the largest earlier scan had left in a pool,
also while it waited. Now it drops what is far larger than it has paid for. Test: logs `TestAScanHoldsNoLargeBuffersOfEarlierScans`, seen to fail without the fix.

**Seed 2003** lasted 38 minutes, on cores that it shared with other tests, and then reached 515 MiB. The records of Go's heap profile had grown steadily to 45 MiB:
it keeps one for ever for each stack and size. A node now samples an eighth as often, and stops once they take 1/64 of its memory. Test: cmd/pail `TestTheHeapsProfileStopsGrowing`.
The profile was also fetched every 10 s in that run, which takes memory of its own.

With that mended, seed 2003 reached 548 MiB after 16 minutes, again beside other tests. A scan encoded a list of 20 MB of streams into a buffer that grew by quarters: 100 MB in one step that does not yield.
It did so even after it had been refused. The list's room is now made once. Test: wire `TestALongListOfTextsLeavesNoGarbage`.

After that fix, seed 2003 stayed within 474 MiB for 13 minutes. Then compilers took most of its cores, a search of the quiet tenant had no answer in 20 s, and the node did not go idle.

**Seed 3001,** at 8f1b285 on two cores of its own, failed in the same two ways after 22 minutes, and reached 514 MiB. Metrics and goroutines were fetched every 10 s, and some profiles and searches by hand.

- The heap is larger than the accounts, by 35 MB of gaps and by the stacks of 2,400 waiting groups. That left so little for garbage that work stood still for the collector, in the end for over half of the time.
  Now a collection that leaves under an eighth of Go's limit free has caches and tenants that hold much make up the rest. Tests: sched `TestCachesGiveWayToACollectorThatIsShortOfRoom` and `TestOnlyTenantsThatHoldMuchLeaveTheCollectorItsHeadroom`.
- Merges held 64 MiB for five minutes, on their sixteenth of the cores. The blocks of logs grew from 49 to 79, and the quiet tenant's search opens each.
  A merge now has a quarter of the cores while a tenant waits for memory. Test: sched `TestAMergeIsHurriedWhileATenantWaitsForMemory`.
- The largest steps of garbage were replies of log entries. Their room is now made once. Test: logql `TestAReplyOfManyEntriesLeavesNoGarbage`.
- The pattern for the names of rule files took about 6 MB on every node. Their length is now checked apart.

Each of those tests but the second, which is of a new part, was seen to fail without its fix.

**Seed 3001 again,** with those fixes, refused the quiet tenant nothing. In its first 20 minutes work stood still for 40 s, against 145 s before, and there were about 50 blocks of logs.
After 22 minutes it reached 532 MiB during a merge of logs, and again was not idle a minute later. The profiles of that run show these causes.

- **Files kept old shelves.** A parsed file's text was a part of the shelf's stored object, and later shelves take over files that have not changed. So each file kept an object of up to 8 MiB, unpaid.
  That fits the 53 MB of reads in the profile, of which several had 6 to 6.5 MB, as the shelf then had. Texts are now copied, and earlier texts are shared between shelves. Test: rules `TestAShelfKeepsNothingOfItsObject`.
- **Waiting groups kept old shelves too,** parsed, and a second goroutine each: 11.3 KB for a group that pays 8 KiB. That is the likely reason for 60 MB under `rules.decodeWithin` against 30 MiB in the account.
  A group now waits without either, in 6.5 KB, and a pass keeps only its own group and that one's sources. Test: rules `TestGroupsThatWaitForMemoryKeepNoOldTextsAndOneStackEach`.
- **Every edit ran all of a tenant's deleted groups again.** They stay on the shelf for a day, and the node forgot with each new shelf that they had ended. So thousands read their states again and again.
  It now remembers. Tests: rules `TestAnEditDoesNotRunGroupsThatHaveEndedAgain`, and `TestAGroupThatComesAndGoesBetweenTwoPollsLosesNoAlert`, which guards the fix and passed before it too.
- **Nothing held back a tenant that deletes groups faster than they end.** A node now refuses its new groups while its deleted ones need over an eighth of the room for groups. None is dropped. Test: rules `TestNewGroupsAreRefusedWhileDeletedOnesPileUp`.
- **A merge held more than it reserved.** The planner let its inputs alone weigh all that a task may hold, `Reserve` cut the sum to that limit, and nothing counted the rows that were being encoded.
  Merges of the shapes of `lab/extreme`, of all three signals, held up to 22 MiB more than even the uncut sum. Now the plan and the reservation count the encoder and the writer, and a small node's writer holds 24 MiB in place of 48.
  Two blocks are always merged, and what they need beyond a task's memory is taken from the budget. A job takes half of that at most, so that others get on (sched `TestAJobThatOutweighsTheNodeLeavesOthersRoom`, which is of a new part).
  Tests: compact `TestAPlanLeavesRoomForWhatAMergeWrites` and `TestTwoBlocksThatOutweighATaskAreMergedAndPaidFor`, and block `TestAWriterOnASmallNodeHoldsFewParts`.
  compact `TestAMergeThatDoesNotFitInMemoryGoesInSteps` expected the inputs alone to fill the limit. It now gives the writer 64 KiB, and has one case more.
- **So did a flush.** On one core it reserved 18 MiB beside its chunks and held up to 27, and one of 8.9 MiB of spans held 77 MiB where the reservation was cut to 64. Test: shard `TestAFlushPaysForAllThatItHolds`.
  A first try charged the encoder also on simulated nodes of some kilobytes. Their flushes then ran one at a time, and lab/sim `TestHazard17ManySuchEpochsTakeACheckpointEach` failed.
- Lists of series and encoded shelves grew by quarters. Tests: metrics/query `TestAListOfManySeriesLeavesLittleGarbage` and rules `TestEncodingAShelfLeavesNoGarbage`.

Each of those tests, but for the two that are noted, was seen to fail without its fix.

**Seed 3001 a third time,** at c1f840f on three cores of its own, refused the quiet tenant nothing, and stayed within 465 MiB for 44 minutes. After 46 it reached 514 MiB, and it was not idle a minute later.
Some seconds later a merge held 107 MiB, of which 43 were taken without room, the tails 149, and all accounts 379 of the budget's 384. So the likely cause is a merge of two large blocks beside full tails,
which do not give way to it. The heap's profile showed nothing, since its sampling had stopped. No fix was tried. That build has neither the next fix nor that of [SEC-29](sec-29-reads-keep-merges-waiting.md). With both, that seed passed for 4 minutes, at 440 MiB.

**Those fixes starved small nodes.** Beside the tails, a merge with half of the budget left tenants nothing for as long as it ran or stalled: rules waited, and all writes but one at a time got 429.
A real node of 192 MiB that took 3.5 MB/s of noisy lines for 100 s refused 43 of 882 writes, and its rules were up to 4.2 s late. Before those fixes it refused 6, and rules were 2.5 s late.
Now what a job takes beyond a task's memory counts only as far as it leaves the tenants 32 MiB between them, or a task's memory if that is less. So the node may hold that much more. The same run then refused 2, with rules 0.8 s late and a peak of 173 MiB. Each is one run.
Tests: sched `TestAStalledMergeThatOutweighsATaskHoldsUpNoTenant`, seen to fail without the fix, and `TestTenantsGetLittleOfWhatAMergeHasTakenWithoutRoom`.
That node had up to 70 and 87 blocks of logs, against 51 before: it merges by pairs.

The refusal of new groups was tried after a restart, with 220 deleted groups of five shapes (an interval of 7 days, an offset, firing alerts with no Alertmanager), run before or not. None stayed counted as ending.

**Seed 3001 a fourth time,** at 0e3593f on three cores that compilers and tests used now and then, **passed its hour,** with a peak of 486 MiB. That is one run, and the scheduler has changed twice since, so the mark stays.

**What is left.**

- The reservations are estimates. A merge of two blocks of 4 MiB spans that do not compress peaked at 101 MiB, by a measure that includes some garbage, and reserves 93.
  Under about 300 MiB of `--memory`, two large blocks need more than the half of the budget that a job may take.
- Some memory is outside the budget: the scans that a node has sent ([K36](k36-many-tenants-scans-pass-memory.md) bounds them, but counts a read of hundreds of shards for less), a part of what the longest regular expressions take under 640 MiB, and HTTP/2 replies without a body.
- Of random hostile rule files, a few take up to 2.2 times what they are charged once parsed: those with very many selectors or JSON paths. Charging all rules more would make stored files fail that work today.
- A node of 512 MiB on two cores ended about 40 deleted groups a second, mostly reading their states. So it can still be busy for over a minute after thousands are deleted at once.
  An account of their own would let them end during a flood. It was not tried: their short reads would then go before other tenants' long ones.
- A search reads up to 1 MiB of other tenants' index in each block, so the quiet tenant's becomes a long read. When nothing is free, it may wait for another tenant's scan that runs without room.

**Before the generator was widened,** in runs of 90 s: seeds 78, 101, 102 and 105 to 110 have passed at 424 to 450 MiB.

**Cost.** A scan of very many recent points may wait for memory, and counts as a long read sooner. A tenant has fewer slow or large passes under way, and its small ones wait in order behind them. A query whose answer finds no room is asked again.
A node whose collector falls behind stops all work for about 0.2 s at a time: 12% of the time in the run of seed 2003. Its caches are then smaller by up to an eighth of Go's limit, and merges may take a quarter of its cores from reads. Its heap's profile is coarser, and may stop.
A small node merges fewer blocks at a time, so it rewrites rows more often. Under 768 MiB it uploads one part at a time, and a block of over 8 MiB takes several requests.
A flush on one core reserves 8 MiB more. Reads and caches have less while a large merge or flush runs. A tenant that has deleted thousands of groups may get 429 for new ones until those have ended, and for a day again after each start of a node: 86 s with 5,500 of them on 256 MiB. No format or protocol changed.

**Other seeds.** Before passes paid for their alerts, seeds 1 to 5 and 7 passed once each, at 430 to 472 MiB. With seed 6 the node was not idle within a minute. Afterwards that seed passed once, at 431 MiB.
