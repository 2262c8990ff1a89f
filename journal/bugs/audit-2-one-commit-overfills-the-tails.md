# audit-2: one write of many jobs overfills the tails

Status: partly fixed

**Found by** a model that tested the fixes of memory.

**How it showed.** A tenant sent 250,000 series, each with a `job` of its own, in one write of 12 MB to a node of 512 MiB. A third of another tenant's reads got 503, and in one run the node reached 773 MiB. 872a33df shows it too.

**Cause.** A tail takes a whole commit if it has any room, and a job costs it about 1.1 KiB. That took the tails past their limit, and then no [excerpt](rea-6-a-flood-filled-the-tail-for-all.md) of the other tenant's commits was taken.

**Fix.**

- Excerpts always have a 256th of the tails' memory.
- A tail gets a commit in pieces of a 64th of what is free, and is counted after each. When the memory is gone, the commit becomes an excerpt, and the rest follows once there is room or is flushed from the bucket.
- A cache that is being loaded is counted every 20 ms. When the memory is gone the loading ends, rows are shed, and it begins again.

Each row is one run on two busy cores, with a node of 512 MiB unless it says otherwise.

| Writes | Peak before, in MiB | Peak now | Largest tails before | Now |
|---|---|---|---|---|
| The four that showed it | 804 | 476 | | |
| Three of 300,000 jobs, through a larger ingester | 531, with two refused | 488, **892 and 899** in three runs, with none refused | 355 | 199 |
| Three of 400,000 to a node of 256 MiB, without the third fix | 885, with one refused | **641** | 472 | 194 |

**Tests.** In internal/shard: `TestOneCommitThatOverfillsTheTailsShutsOutNoOtherTenant`, `TestOneCommitDoesNotOverfillTheTails`, `TestACommitThatFilledTheTailIsFinishedOnceThereIsRoom` and `TestTheLoadingOfACacheEndsWhenTheMemoryIsGone`.

**Cost.** A tenant whose write does not fit gets 503 for its reads of that shard until it is flushed, where it used to be answered at the node's risk. A replica of metrics then starts again from the blocks.

**Attempt.** Those fixes keep the tails within their limit, but not always the node. In the runs of 892 and 899 MiB all was well until the third write, with two not yet flushed.
A profile then had 460 MB of loaded cache, where 190 were counted. Probably a replica that had been dropped was still held by a flush or a fetch, and those are not counted. Another 170 MB were commits, each of which is read whole.
`TestBugACommitThatIsLargerThanTheTailsIsNotHeldWhole` shows the latter, and is marked. A series limit prevents all of it.
