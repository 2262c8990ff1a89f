# The gate

CI took 31 minutes on 32 cores, ran no linter, model check or race detector, and had refused two good builds on tests that go by the wall clock.

## Where the time went

A script ran the quick tests in three phases, then the web page, the large tests in three more, and then the other projects' programs. Each phase waited for its slowest job.
The timed phases used 12 of the 32 cores. And each of the 87 large tests linked its package and both programs anew, though a third of them then ran for under 5 s.

Each job was timed on four cores of a busy machine. Most of the long ones keep under one core busy:

| Job | Seconds | Of CPU |
|---|---|---|
| e2e's `TestHazard24ExtremeTimesFlushedApart` | 99 | 26 |
| e2e's `TestHazard24AMillionStreams` | 197 | 167 |
| the earlier rules engine under the race detector | 803 | 1,178 |
| `ingest` under the race detector | 193 | 310 |
| the model | 114 | 114 |

## What was chosen

`lab/gate` builds everything once, and runs all jobs from one queue, the longest first. Each still has cores of its own: four, or two if it is patient, or twelve if it lays out clusters.
It is in Go because jobs of different widths need a pool of cores, which `xargs` cannot keep. `lab/gate/seconds.txt` only orders the queue, so a stale one costs time and nothing else.

Timed jobs used to run three at a time, because one host withheld 59% of the time when all cores were busy ([TES-10](bugs/tes-10-tests-that-starved-each-other.md)).
That cost every run for the sake of a few. The gate now reads the kernel's count of stolen time, and holds timed jobs to that width only while over a fifth is stolen. That rule has run only against a made-up machine.

The race detector runs on the packages whose goroutines share state. The signals' own packages are left out: they are mostly decoders, and would be the longest jobs.

## What left the gate

A test that only asserts a speed in real time is in a file `*speed_test.go`, with its limits unchanged, and runs with `make test-speed`.
One moved, `TestLargeOverloadFindsACapacityAndDoublesIt`. It had been marked, so it gated nothing before either.
Tests that a cancelled query stops within seconds stay, though they read the clock. They test a promise, and without it the work would take minutes.

## What it gave

The first whole run took 16 minutes 6 s on 29 cores, with warm build caches. Its longest job was the rules under the race detector, at 493 s.
Half of the cores were idle meanwhile, so narrower shares could gain more, at the risk of starving timed tests.
The race detector found one race inside a test, and one in `ingest`: a peer's call could add to a `sync.WaitGroup` while the stopping writer waited for it.

## A test that timed a pause

`TestHazard17ManySuchEpochsTakeACheckpointEach` gives a node of 8 KiB 24 s to flush a backlog. In 15 of 400 runs it took 29 to 33 s, and otherwise 13 to 20.
In the two traces that we compared, the flushes ended after 12 and 14 s, and left some 230 small blocks. Merging those takes about 15 s more.

The test timed the first moment at which the store had no garbage and no open proposal. The merger pauses for 3 s while rows wait to be flushed, and that moment nearly always fell into its last pause.
If the pause ended just as the last flush was accepted, the test timed all the merges too. So a run that passed had not merged in time either.

It now times the flushes, and the sweeping of the records and segments that they replace, against the same limit. Merges on so small a node are no faster than they were.

That alone was too lax, for it passed a sweep that came 5 s late. So no garbage of any kind may stay for 3 s, and the store must be at rest after 40 s.
The first test wanted one moment of rest within 24 s, which the merges never allowed to last.
In 120 runs garbage stayed for 1.4 s at most, and the store rested after 30 to 36 s. The test then passed 500 times in a row. Both tests ran ten times on each of these changes to the system:

| Change | Failures of the first test | Of the present one |
|---|---|---|
| None | 0 | 0 |
| Sweeps are 5 s further apart | 10 | 10 |
| Records and segments are swept 5, 3, 2 and 1 s late | 10, 10, 3, 2 | 10, 10, 10, 5 |
| Blocks are swept 5 s late | 9 | 10 |
| Each proposal takes 3 s longer | 10 | 10 |
| The merger rests for 5 s after each plan | 0 | 1 |

## A bar that had been lowered

`TestAZoneThatIsShortOfWhatAllShareGetsNoMoreFlushers` wants 80% of a shared link's bytes acknowledged. It failed now and then, and 76b2038d asked for 60%. But the failures were real collapses, with two causes.

A flusher's first put was small and lucky, so it took its link of 8 MB/s for 80, and accepted a segment of 11 MB. That took 13 s to go up.
Meanwhile the flusher seemed unable to commit, and senders tried one more spare in every half second, though the others were merely busy. Up to 17 flushers then shared the link.

| Mend | Runs | Under 80% | Worst | Most lanes |
|---|---|---|---|---|
| None | 200 | 6 | 52% | 34 |
| Senders try one spare for each flusher that is unable | 200 | 0 | 87% | 16 |
| And segments pass 1 MiB only after four puts are measured | 400 | 0 | 87% | 10 |

The bar is 80% again, and the bound of 20 lanes is back. The test's very first form wanted exactly 6 lanes. That holds in 95% of runs, since a write that is late with three flushers still goes to a fourth.
A long trickle of small puts overrates a link just as one did, if the link allows bursts: see [K69](bugs/k69-a-trickle-overrates-a-shaped-link.md).

## A machine that returns

`TestAZoneGoesOnWithoutOneOfItsMachines` sent no write to a machine for 5 s after it came back. It was written so, and never loosened.
We sent it writes from the first moment. It refused some in 1 of 30 runs, as cut off, for 0.6 s. It now gets 2 s.

## Tests that replay

Go's own chance made each run of a staged test differ, so a commit could pass CI and then fail it. With 640 such tests, failures that are each too rare to find add up.
The gate now runs each with `-replay`: in a process of its own, on [the runtime of the seeds](simulation.md#making-a-seed-replay). Two runs on a busy machine gave the same digest in all 563 worlds.

This mends no test, and the seed is simply 1. One that fails in 1% of runs now fails on 1% of commits, but every time, so it can be traced. The gate no longer runs these tests on several threads, which `go test ./lab/sim` still does.
The large staged tests still run without it.

## Repeating every quick test

CI failed 37685c83 on two tests that draw without a seed ([TES-19](bugs/tes-19-a-draw-killed-every-standby.md), [TES-20](bugs/tes-20-a-fair-draw-failed-the-test-of-shares.md)). So 1,857 quick tests were each repeated on a busy machine, up to 150 or 400 times, or for half a minute of CPU.
That met TES-20 again and found [TES-21](bugs/tes-21-a-replica-fetched-before-its-sibling-was-listed.md). It missed TES-19, and would miss others as rare: over 200 tests had fewer than 30 runs. Those of `cmd`, `e2e`, `internal/node` and most of `lab` were not repeated.

## Failures that were seen once

| Test | Cause | Mend |
|---|---|---|
| `internal/ingest` under the race detector, with a segmentation fault | In a `synctest` bubble, goroutines that find their timers due run them at once in one context of the detector. Eight that wait for `time.After(0)` crashed it in 10 of 10 runs, as in Go's issue 78156 | The gate builds with two lines of the runtime changed, and none of 10 crashed |
| `TestShortCheckOfAlerts`, with two alerts that never ended | A replay may find an alert after the checker has stopped waiting for any. This comes from reading the code | The checker waits again before it kills the audit's nodes. An alert that was owed at the first wait gains no time |
| `TestHazard24LongNamesAlone`, and later `NumerousNames`, with a block that was not merged in the last round | A small block of rows that are 11 to 16 minutes late widened the extreme block, or ended its run before its copy | The planner is [mended](bugs/tes-17-a-stray-block-keeps-its-neighbours-apart.md), and the tests demand the whole merge |
| `TestHazard24AMillionStreams` | On a crowded machine, it took twice its usual time. The ordinary tenant got a 429, and an extreme write passed its 20 s | The 429 is mended in b2ab35ee. The slow write is not explained |
| `TestHazard24NumerousNames`, in which the ordinary tenant's read got 503 after 6 s | Other programs were pinned to its two cores, at a load near 100. That it was starved is not proven: beside up to six busy loops, the first 100 s of 45 runs had no such refusal, nor did those of 872a33df | |
| `TestHazard24AMillionStreams` again, with a read that got 503, and a merge that passed its 90 s | The hour of alerts ran on five of the gate's cores. The test used about as much CPU as its three rounds need, in 272 s for 160, so it was probably starved. Five more runs of that build passed. That it had those cores is not proven | |
| `TestAConnectionPaysForAsMuchOfItsWindowAsIsUnread`, in which a node took 23.4 MB for a bound of 22.4 | Not known. The machine's load was over 100, and 30 more runs passed | |
| Three tests of `lab/bench` | They were starved, at a load of 100 on 32 cores | |

Our first guess at the unmerged block was wrong. The tests take 10 quiet seconds for the end of merging, and we saw an idle node take 7.1 s to begin. It now plans with each checkpoint, and took 5.0 s at most, but the failure came again.

The quick tests of `lab/sim` passed four times without `-replay` on 41e36eb9, and with the seeds 1 to 4 on b5dfcb82 and d58dba4f.
The seeds 300001 to 302500 passed, with 500 zoned and scarce ones: 1,800 on 396d9942, and 600 each on b5dfcb82 and d58dba4f.

## Marks that could not fail

A marked test passed whatever happened to it, and there were 152. A panic, a timeout or a missing program counted as the bug, and a fix went unnoticed.

Each mark now has a regular expression for its failure. We ran the 134 quick ones twice without their marks and took the expressions from what they printed, leaving out the numbers that varied. All then held in three or four more runs.
A crash or a timeout counts only if the mark names that, whatever was printed before it. Otherwise a test could print its bug and then hide a panic.

Tests that go by the wall clock, or by the order of goroutines, have `known.Flaky`. They may pass, but may not fail in another way. The marks of starved clusters allow refusals and late answers, so a lost row there now fails the gate.

## Starting jobs early

Builds are now jobs in the same queue, on cores of their own, and each test job names the one that it needs. A build goes just before the longest job that needs it.
A job that waits for its build, or for a quiet machine, lets others pass. One that waits for cores does not, or a job of twelve would start last.
The race detector's libraries are built once before its tests are, since Go does not share a compilation between two commands that run at once.

The long tests of hazard 24 had been exempt from the guard against starvation, though they have limits in real time, and had failed three times on busy machines. They are guarded now.

## A test of full tails failed under the race detector

`TestAFullTailAnswersTheTenantsThatWriteLittle/caching` failed once in CI, when a flush returned no epoch. With the race detector and 40 copies on 32 cores, it fails 18 of 242 runs, and 26 of 256 at 686565e8.
So it is older than the flushes without state. A tail that has run out of room tries again after a second. If room came meanwhile, a flush took it for one that keeps up, and waited for it.
Now it is flushed from the bucket until it has caught up. `TestAFlushDoesNotWaitForATailThatHasOnlyJustGotRoom` always fails without that. Side by side on five cores, the first test failed 7 of 70 runs before, and none of 61 after.

## The test of full nodes fails now and then, in two ways

`TestLargeWhenEveryNodeIsFullReadsGoOnAtCapacityThoughClientsRetry` failed in CI, since a refusal took 3.21 s. It fails 5 of 48 runs at abc48587 too.

1. A read on trial can wait for seconds at a full shard, prove long, and only then be refused. One that comes back to the door after its 3 s now goes on, and no refusal in 128 runs took over 3.2 s.
   I first guessed that trials were given too late, and gave none after 1.5 s. Refusals then still took up to 5.2 s.
2. In 7 of 96 runs, a read that was due 35 s after the excess had ended took over 5 s, against 2 of 48 at abc48587. In those runs the nodes answered 140 a second while clients still waited, where they can do 190.
   We guessed that the doors let in too little. [It was needless hedges, and moves on stale reports](full-nodes.md).
