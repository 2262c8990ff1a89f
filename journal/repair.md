# An old checkpoint, and repair

## The problem

With `catalog/current` deleted, the error said to restore the object. With a copy two minutes old put back and the nodes
restarted, the sweeper deleted live blocks. A restarted node had nothing to compare the checkpoint with. It found the
slots after the checkpoint's positions empty, because they had been swept, fenced the lanes there, and from then on every
newer block was one that a closed lane had left behind. And nothing could mend a store, whatever the damage.

## Noticing it

| Option | Why not alone |
|---|---|
| compare generations | after a rollback they are counted again, and the new count overtakes the old. A paused node then takes another history for its own future |
| a witness, stored before deleting | it can be put back too |
| look for live blocks that are missing | that is also what plain damage looks like, and plain damage should fail only the queries that need it. And an old checkpoint's blocks can all still be there |
| look for slots beyond a gap | an idle store had no slots: all were swept |

So there are three parts. Terms make descent exact: a process begins a new term unless the base is its own last
candidate, so a term never has two checkpoints of one generation. The witness carries that knowledge past a restart.
And the sweeper now spares each open lane's last record. That costs one small object for each lane. It also gives a
rebuild the true end of every lane, without which it could neither honour old tokens nor follow a live writer.

I first thought that gaps would show every rollback after which anything was swept. A store with one new record in each lane
has none, and has lost a segment. A proposal names the checkpoint that it was made from, so the same check now reads a few of those.

A flush names epochs by number, and after a rollback epoch 1 can hold other commits. A test in which a node flushes the
old epoch 1 into the new one lost a row. That is why proposals name their checkpoint at all.

**Cost.** Three simulated nodes with the default intervals, for ten minutes. Under load, 63 puts and 64 gets of the witness
among 9,036 requests. Idle, no put and 59 gets among 2,638. Only the sweeping node makes them, so they do not grow with
the cluster. A start adds a get and a listing, or up to nine listings and some reads of records in a large store. A fence adds one listing.

**Writes are not refused** while the checkpoint is in doubt. They go to lanes, a rebuild reads the lanes, and refusing would only lose them sooner.

**A node does not put its own checkpoint back**, though it often has the newest. It cannot know that, and if it is wrong it
has made another rollback. It stores it as the witness, where being old does no harm.

## Rebuilding

The plain way is to go on from the witness as if nothing had happened. Then the numbers after it are used twice, and every
running node needs code to throw away what it believed. A rebuilt checkpoint instead starts at the bucket's clock in milliseconds,
or a million past the highest number known. Nodes already handle that: compaction has passed them. Nothing in `shard` was changed for it.

Rows are taken twice rather than not at all, since scans and merges drop duplicates anyway. So a rebuild never has to work out which
blocks were merged from which. It leaves out only what a whole and recent checkpoint calls garbage, because a sweeper may be deleting that.

A block could not be opened without the catalog, which alone had its signal, its contents and the checksum of its trailer. Trying each
signal's reader on it would have meant decoding the whole store before any node could go on. Blocks now carry a label of some 80 bytes.

Repair first wraps the stored checkpoint so that no node can use it. Without that, nodes that have a lost page in memory go on
replacing the checkpoint every 2 s, and can sweep what the repair has just listed.

A damaged segment could have been saved by committing its intact sections on a new lane. But the old token names the old commit, and a read
with it could miss them. So they go into a new segment of the same lane, and one put of the record switches over.

A segment whose record is lost is given up, though its bytes may be intact. Their checksums and signals were in the record.

**Measured**, in virtual time with S3's delays: 20,000 blocks, 3,000 closed lanes and 20,000 commits, with no catalog and no witness.
With 8 labels read at once the nodes could go on after 81 s, and the check that follows ended after 179 s, with 90,141 gets and 9 puts.
It now reads 32 at once, and those times are 25 s and 123 s.

On real processes, with the old checkpoint put back after 764 acknowledged writes, no block was deleted and the restarted nodes
refused to start. After the repair all 764 lines were read. Two nodes that were left running answered rightly 2 s after it.

## What the tests found

Each of 28 kinds of damage is repaired with the command killed at every one of its requests, and again beside running nodes.
That found a loss which had nothing to do with repair. If a record vanished before any checkpoint had counted it, and its writer was dead,
the author fenced the empty slot and so cut off all the records after it, silently. It now lists the lane before it fences.

With one safeguard removed at a time, eight of eleven removals failed a test. The floor of a rebuilt checkpoint and the sweeper's
forgetting of older checkpoints have tests now. The refusal of reads on the node that a client calls has none of its own: its shards refuse too.

## What is left

- A checkpoint knows 32 terms. A node that sleeps through a rollback and more changes of author than that takes the stored checkpoint on trust.
- If the witness is put back with the checkpoint, and nothing was compacted in between, nothing shows it. No row is lost, but a retention set in between is.
- A deletion that is on its way when the checkpoint is put back still lands. It removes only garbage.
- Until the author tries to fence its lane, some 12 s, reads miss the records that follow one which vanished uncounted.
- Repair holds the listing of the whole bucket in memory, and reads every block once.

## The rules in full, as of 8170ebf0

The checkpoint only summarises what the lanes and blocks say, so `pail repair` can make a new one. An old one that
is put back is worse than none: it would call live blocks garbage. Four things show it for what it is.

- **Terms.** A checkpoint lists its last 32 terms, the unbroken runs of checkpoints by one process. So a node can tell
  whether the stored checkpoint descends from the one it has, even if generations and epochs have been counted twice.
  A proposal names the checkpoint that it was made from, and only a descendant that still lists that term takes it.
- **The witness.** Before a sweeper deletes, it makes its newest checkpoint the witness. A checkpoint that does not descend
  from the witness is refused. A node that sees the checkpoint vanish or go back stores its own there.
- **Last slots.** The sweeper spares the last slot of every lane. If the witness is put back too, some lane has a
  taken slot beyond an empty one that the checkpoint has not passed, or a proposal made from a later checkpoint. Empty slots whose segments are all there were lost and not swept, and show nothing.
- **The retention's version.** A change of the retention touches no lane, so it is noted in an object of its own. A repair that gives rows up raises it too, without a note, so that the followers of rules leave those times out. It takes it past the epoch, so that [caches start again](bugs/copies-9-a-node-shows-what-a-repair-gave-up.md).

A node checks the witness when it starts, when it becomes the leader and in each sweep. It looks at the slots and that version when it starts, and
after it has gone 10 s without reading the checkpoint. While the store contradicts its checkpoint, reads are refused and
nothing is deleted. Writes go on, since a repair finds them in their lanes.

A bucket may also be emptied under running nodes. So a writer reads `store` beside each upload, and puts no record unless that, or the copy in the witness,
is still its own. A node that finds another store there exits. A new store begins by winning the witness, and a witness of another store stops nodes and repair alike.

A rebuilt checkpoint starts beyond every generation and epoch that the store has had. To a running node that looks as if
compaction had passed it, and it starts again from the blocks. A node that slept through a restore and its repair remembers commits that are gone, and exits. [inspecting.md](../docs/inspecting.md) says what a repair does with each object.

What the command does beyond [its manual](../docs/inspecting.md):

It reads all that `pail fsck` does, and says how it would mend each damaged object. With `--apply` it does so, and checks
again until the store is sound. You can kill it at any point and run it again, and it names each loss on standard error before it gives that up. Leave the nodes running: they recover
without a restart, within a minute. Commit tokens go on working. It acts only on damage that two checks in a row have found. If it must rebuild the catalog and no recent checkpoint, or one of its blocks, is left,
it first waits a minute for deletions that are on their way. If it finds nothing to do, it looks again after 15 s,
since running nodes take a while to object to a restore. It exits non-zero if it fails, or if some damage cannot be mended.

A loss is the most that is lost: a retry or a running node may still have the rows. A write that loses some of its rows keeps the rest.
If it is not certain which segments a record named, repair keeps all that it may have, and notes that an unacknowledged write may become visible. It also commits them again, so that every shard and node has them. Each row still counts once.
The catalog has only a filter of each object's tenants, so repair names those that it knows of and that pass the filter, and says if there may be others.
The times of a segment's lost rows are not known, so it gives the time at which they were written.

Repair cannot list what no checkpoint remembers. If the catalog and the witness are both gone, a block that was deleted with them goes unnoticed.
While a page is lost, running nodes go on compacting, so the plan without `--apply` can list objects that have only moved.
It leaves a store alone if another version of Pail wrote the objects that it cannot read, or if `store` and `witness` are of two different stores.
