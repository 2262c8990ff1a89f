# Simulating whole nodes

## The problem

The model in `spec/` checks the lanes' protocol, not the code. The history checker runs the code, but in
real time: a fence takes twelve seconds and a lane's retirement twenty more, so a minute's run meets a
few such events, and a failure does not come back when asked. We wanted the real code, a hundred
thousand different runs, and each one repeatable.

## What a seed is

`lab/sim` starts one to six real nodes (`node.Start`, all three signals, mixed roles, two
zones) inside a `testing/synctest` bubble. The bucket is in memory, behind the profiles of
`lab/faults`, mostly `hostile`. The network is in memory. Clients use the nodes' HTTP handlers.

- **The storm** lasts 50 virtual seconds, or 150 for one seed in eight. About 40 writes, each spanning
  six services or traces, are sent in bursts, and sent again to other nodes after timeouts and long
  after their acknowledgement. Reads at every level come at the first moment at which a promise holds,
  and around the end of each fault.
- **The faults** are two to nine of: a crash of one node or all, a drain, a new node, a pause, a
  partition (both ways or one, held, silent or refused), a cut from the bucket, one kind of request
  held while all else goes on, the store down, and a jump of the bucket's clock. A held put or delete
  lands when it is released, though its sender is dead. In a third of the seeds, a fifth of them land
  a second time, up to 30 s later.
- **The settings** are drawn too: flushes every 1 to 8 s, a grace period that is mostly zero, and in one
  seed of six, nodes with 32 to 512 KiB of memory.
- **Afterwards** every node must take writes and answer reads again, the watermarks must reach the
  newest epoch, the dead nodes' lanes must close, the garbage must go, and fsck must pass. Then all
  nodes are killed, and a new one must show every write by its token. A goroutine left over fails the
  seed, and so does any report of damage, or a query that fails because of compaction.

The model of what was written is the history checker's own (`lab/check`), reached through another
transport. It knows only the promises and the documented interfaces, and a second model would have been
the same rules again.

**Not simulated.** A bubble has one clock, so a node's own wall clock and the rate of its monotonic clock
cannot be wrong. What can be is the bucket's clock (from 400 days behind to 25 ahead, with jumps) and
each node's view of its timestamps. A paused node's timers still run, so it gives up on requests that a
stopped process would still wait for. Computing takes no time, except [where it is given a cost](simulated-cores.md), and a goroutine is never preempted, so
interleavings between two waits are left to the race detector (31 seeds under it found no race). There
is no gRPC or TLS, no multipart upload, no expiry by retention, and no log record without a timestamp.

## Making a seed replay

Seeding the nodes, the delays and `crypto/rand` is not enough, because Go draws on chance by itself: for
the cases of a select, for timers that are due together, for the order of maps. The choice was between
making the product indifferent to all that, which nobody could keep true, and taking the chance out of
Go. The test builds itself a second time with `-overlay` and a dozen one-line edits, and runs that
program with one processor and no collector during a seed. A run's digest covers every request, reply
and log line with its time.

| Edits | Seeds with the same digest in a new process |
|---|---|
| select, timers, maps, preemption | 7 of 12 |
| and the order in which a context cancels its children, and the global run queue | 699 of 700 |

We had not thought of the contexts: they keep their children in a map keyed by address. We have not
found what is left. The edits are matched as text, so a version of Go that changes those lines fails the
test with the name of the file.

Virtual time also stands still while any goroutine waits for a mutex. The first run hung for that
reason, on a `sync.OnceValue` around a remote scan, and the second on a lock held while waiting for a
turn. One more edit lets time pass then. The staged tests of the hazards use Go as it is.

## Cost

A seed takes 0.28 to 0.32 s of CPU on the development machine, and 0.24 s on average on the machines of
the long run. The aim was under 0.2 s, and we missed it. The profile is flat: growing stacks was 15%,
which one edit removed, and nothing else stands out. Shorter storms would be cheaper, but a lane could
not retire in them. The package's tests, with 300 seeds, took 127 s on two cores, the second build
included.

## What it found

No lost write, duplicate or half-visible write. It found these, which are fixed:

| Found by | Bug |
|---|---|
| seed 44 of the first 100 | An `any` read went back and forth between a snapshot that one shard lacked and one that another had compacted past, and failed in the name of compaction. |
| a seed run with a planted bug that could not explain it | A node that had just started answered an `any` read without a write from before its start, by falling back to what an older node's shard had. |
| reading the code, then staging hazard 16 | A trace search, and a PromQL query whose shortcut fails, scan in several rounds. If one round took longer than a flush, all eight starts were overtaken. |
| staging hazard 17 | A tail's index was counted only five times a second, so loading a backlog took up to 316 KB where 131 KB were allowed. |
| staging hazard 17, and 1 of 3,000 seeds | A backlog grew under load. A large flush went one part per checkpoint, and memory filled with scattered commits of 64 epochs, few of them whole. With an owner killed every 30 s, 160 epochs took until epoch 622 to work off; now until about epoch 188. |
| 6 of the first 100,000 seeds | A flush that found its tail not yet loaded waited ten seconds, as if for a verdict. Nine epochs, each larger than memory, took 69 to 93 s; now under 26 s. |
| 1 of the second 100,000 | With just over half the members dead, the survivors took the checkpoint from each other for two minutes, and none wrote it. [See below](#the-long-runs). |

The first guess at the backlog was that the parts of a flush should not wait for their verdicts. That was
needed, and changed little alone: there was rarely a second whole epoch in memory to flush.

One failure was the simulation's own. It took a fence in an open lane for unswept garbage. A writer that
answers again just after it was fenced keeps the lane open until its next write finds the fence, which
is harmless, so the check now requires that every slot left holds a fence.

## Can it fail?

We removed one rule at a time, and ran seeds from 1 until one failed. Those marked * were missed by the
first version in 150 seeds. That led to the long storms, the writes and strong reads at a waking node,
and the isolation of two nodes together; their numbers are from later versions.

| Planted bug | First failing seed | Staged test that fails |
|---|---|---|
| A fence in the slot counts as a commit | 13 | |
| A silent lane is closed without a fence | 2 | hazard 2 |
| A retired lane's fence is swept | 560 * | hazard 3 |
| The checkpoint is put without If-Match | 2 | |
| A retired lane is forgotten | 2 | tokens outlive their lanes |
| A survey does not probe again after a sweep | 149 * | hazard 6 |
| A survey trusts a fence | none in 600 * | hazard 7 |
| A flush is accepted wherever it starts | 2 | |
| A record says it is done with numbers that are still claimed | none in 150 | two in `compact` |
| Rows are not clipped to the keys asked for | 3 | hazard 15 |
| A holding answers for keys that it only overlaps | 67 * | hazard 15 |
| A scan runs though blocks are past its snapshot | 11 | |
| A scan runs though its checkpoint is older than the snapshot's floor | none in 600 * | one in `shard` |
| A holding adopts a checkpoint that has passed it | 4 | |
| A pinned tail is trimmed | none in 600 | hazard 16, in `shard` |
| A scan is checked again when it ends | not run | hazard 16 |
| A missing block is damage at once | 15 | |
| Tails have no limit; no limit on gaps; one part per verdict (each) | not run | hazard 17 |
| A full node has no room for the oldest epoch | 70 | hazard 17 |
| A copy that is already in the tail is dropped on arrival | 1 | hazard 19 |
| Log scans keep duplicates | 1 | hazard 20 |
| A scan sees commits outside its snapshot | 4 | |
| A borrowed proof counts as new | 13 * | hazard 22 |
| A proof covers only the checkpoint's lanes | 26 | hazard 22 |
| A strong read takes a bounded read's proof | 16 | |
| Tokens are ignored | 1 | |
| Scans' replies are cached | not run | hazard 23 |
| Surveys are not spaced | not run | strong reads share requests |
| Offers are ignored | not run | a token read makes no request |

The seeds caught 20 of the 24 that they were run on. They are poor at executions that need several long
faults in order, which is why the hazards are also staged by hand.

## The long runs

Seeds 1 to 100,000 ran on 160 cores of 20 virtual machines in about four minutes, on commit c488219. They
made 3.5 million acknowledged writes, of which 1.3 million were sent more than once, and 7.2 million
answered reads. Six failed, all by the slow recovery in the last row of the table above. No answer was
wrong. All six pass with the fix.

The same seeds ran again at 7957a49, in 37 minutes on 18 cores. No answer was wrong, and one failed.
In seed 49035 four nodes still refused reads two minutes after the last fault, for want of memory for a tail.

We first thought that a full node worked off its epochs no faster than they came. That was wrong: no epoch came at all,
and memory was only where it showed. Every checkpoint from 56 s to 176 s was a claim. Most of the members were dead. A node
claims if most of nine neighbours answer, and three survivors had such neighbours. Each then called the whole roll, missed
most, and [held off](slices-and-owners.md) for 9 s. After 6 s the next one claimed. So no flush was accepted, no dead lane was
fenced and no dead member dropped. It takes more than nine members, and could happen with any amount of memory.

| Fix | Why or why not |
|---|---|
| A claim does not restart the 9 s | Enough for three survivors. Among fifty, each would get its turn too seldom to remember the last |
| Whoever wins a claim does not hold off | A third of the nodes, cut off, would often find five of nine among themselves, and drop the rest |
| **The second in a row to claim does not hold off** | The majority has then had two chances to take over, and it needs nothing remembered by any one node |

The seed takes the same course up to that second claim, and then recovers within 6 s. Two staged tests hold the rule from both sides.
Seeds 200,001 to 208,000 passed with the fix, at aa1daa1. The 100,000 were not run again.

## Seeds with zones, and tests that could not fail

The small seeds seldom have two ingesters and an owner in another zone, so they hardly met turns or readers. Seeds from 1,000,000 on
have two or three zones. They cost 1.6 s of CPU each, and the first 200 found nothing. Four faults were found by reading instead, and
each was then staged. None gave a wrong answer, which is all that a seed checks while its faults last.

| Fault | Before | Now |
|---|---|---|
| An ingester can be called but cannot call, in a busy zone | Cues kept it from asking for a turn, and its writes got 503 | It ignores the cues of flushers that are down |
| The first ingester loses the store, in a quiet zone | It took a turn every 15 s, and writes got 503 once the resends were spent | It gives up its lanes |
| Nine of twelve ingesters lose the store | Each turn began the search anew, and a write took over 2 s | The search keeps its reach, and a write takes under 1 s |
| An owner's only source hangs after announcing | A token read waited 5 s | The fetch ends when its sources are down, and the read takes under 1.5 s |

Breaking the product on purpose, in about fifty ways, showed that the staged tests of hazards 6 and 7 pass without their rules, and did
before there were zones. They now have tests of a single survey beside them. No test that was tried noticed a proof dated from the end of its
survey, and shortcuts hid the waits that `TestAReadWithoutATokenDoesNotWaitForTheOtherZones` is about.
