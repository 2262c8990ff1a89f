# Backups, and one history for each store

## The problem

A live store was copied in the order of its keys, as a sync tool does, with 100 s between `blocks/` and the rest. After a repair the copy lacked 37 of 615 lines in one run, and 181 of 715 in another.
All had been acknowledged before the copying began. Compaction had moved them from a place that was not yet copied to one that already was.

With no backup of its own, Pail had to take whatever an operator put back, under running nodes, with the same id. Nodes, tokens and cursors then remembered one history while the bucket held another, and each way in which the two could meet had got a mechanism.

## Getting a whole copy

| Option | Why not, or why |
|---|---|
| A pin that stops the sweeper | A backup would need to write to the store. A dead backup's pin keeps deleted rows against P162, so it needs a lease, and so a clock. Not built |
| Snapshots in the catalog | They share the bucket's fate, and keep deleted rows too. Not built |
| Flushing the tail into blocks in the backup | It would store less. But it costs 41 core-seconds for each GB of segments, and copying costs about one. Not built |
| **Rounds** | Survey, copy what is lacking, and begin again if anything was swept. The store does not notice. Chosen |

A round copies the unflushed commits first, oldest first, since they are swept 20 s after their flush. Then it copies the blocks, smallest first, since those are merged next. Only the first round has the whole store to copy.
The backup gives up after five rounds in which the bytes of blocks that it lacks reach no new low. A store whose tail cannot be copied in about a minute cannot be backed up this way, and the command says so. That may yet call for a pin at the fleet's size, which has not been tried.

The catalog is not copied. The survey's result is folded into the checkpoint, every lane is closed, and that image goes into the manifest. So a restore has no open lanes, no registrations and no proposals to judge, and it makes the fences itself.

Rule groups' records are copied before the survey. One that is behind its state line is rebuilt from that, while one that was ahead would skip evaluations whose samples the backup lacks. Stamps are copied after the survey, since each is put before its write. `quota/`, the roster and `lifts/` are left out: the first two are caches, and a new store has no objects from before a lift.

## Dropping old backups without a lock

The first idea was one pool of objects under the store's own keys, from which a backup deletes what no manifest names. But a pruner that is paused can then delete an object that a later backup has just found and relied on. A lock would need a lease.

So an object is stored under the number of the backup that copied it, and backup n may name only its own objects and those of manifest n-1. An object's life is then one unbroken run of manifests. Once a manifest lacks it, it is garbage for good, and a late deletion is harmless.
Pruning needs only the oldest manifest that is kept, and not all of them. The price is that backups are dropped oldest first, so there is no thinning to one a day. Two destinations give that.

The manifest's number is won by a conditional put. A slow backup can win a number whose manifest has been dropped already, so it lists the manifests afterwards, and begins again if there is a later one.

An ordinary run checks earlier objects only by their listed sizes. `--verify` reads them all, which is the whole store, so it is off by default.

## Restoring

The claim lies at `witness`, which already decides which node makes a store. It fixes the backup, the flags and the new id, and every other put is conditional on absence. So two runs of one restore store the same bytes, and one that was paused cannot undo what the new store has done. The last put replaces the claim by a real witness.

Credentials are dropped unless `--keep-credentials` is given, because nothing in a backup can know of a later revocation. The policy is always that of the newest backup, so `--at` revives nothing that a later backup knows to be revoked.
A store that never asked for credentials stays open. To shut it would surprise every user of a laptop, and its nodes keep to loopback anyway.

## Salvage

A salvage runs the repair on a private view of the source, which keeps its changes in memory and its new blocks in the target. It then copies that view as a backup would. It always rebuilds the catalog, since a sound one may be older than the objects beside it.

The plan was to delete about 900 lines that reconcile two histories. Only about 200 went: the cursors' anchor, and the code by which running nodes told a repair of commits that a rollback had undone.
The rest decides which rows of a mixed bucket a lifted deletion took, and which retention is the latest. Without it a salvage must either let the deletion stand again and lose the rows sent since, or show deleted rows. The tests of restores forbid both, so it stayed, and now serves the salvage.
What stops a writer from committing behind a fence stayed too. It reconciles nothing, and without it a rollback that nobody notices loses acknowledged writes.

## What the model found

`TestBackupsAndRestoresLoseNothing` and `TestSalvagesLoseOnlyWhatTheySay` write, delete, lift, restart and change the retention at random, while commands are paused, killed and raced.

- A salvage left stray commits as holes, as a repair does. The new store's first reads then got 500. It now flushes them itself.
- A rebuilt catalog can name blocks of a lane that it does not list, which the leader used to catch up with. The image now closes such lanes.
- A backup that was paused for 30 s in a read of the checkpoint gave up. It now reads again.
- If the old prefix is emptied and restored into while an old node is frozen, a block that the node was uploading can land in the new store. No query reads it. fsck names its lane, and a repair has it swept.
  Letting the sweeper adopt such blocks was rejected, since a repair's own blocks look the same until its checkpoint is stored.

Both then passed the 200 seeds from 7001, which had not been run before.

## Measurements

`pail-lab bench --backup-to --restore-to` backs up under load, and audits the restored store. All runs had four cores of a machine whose load was between 100 and 200.

| Run | A backup took | The restore took | Rows missing of those just before it |
|---|---|---|---|
| Scale 0.01, a kill every 20 s, a backup every 30 s | 1.3 to 2.6 s | 0.7 s | 0 of 1,615,059 |
| Scale 0.02, a backup every 15 s, twice | 1.5 to 3.9 s | 1.4 and 1.1 s | 0 of 3,230,754, and 0 of 3,228,153 |

At scale 0.02 the p99 of write-then-read was 1,015 and 515 ms without backups, and 485 and 1,116 ms with them, by turns. That is the machine's noise, so it shows nothing about their cost.

On MinIO, at scale 0.01, one backup was killed and two were then raced, eight times over. The last was restored after a killed restore, and counted the same 1,575,057 lines as the store.

### At a tenth of the fleet

These runs had 32 cores, scale 0.1, three zones and a kill every 10 s. A run with backups to a folder and one without shared the machine.

| Build and length | Write-then-read p99 of each run, ms | A backup took |
|---|---|---|
| a2a0e19d, 100 s, without backups | 279, 273, 278, 273, 279, 267 | |
| a2a0e19d, 100 s, with one every 30 s | 280, 264, 271, 260, 260, 268 | 5.2 to 6.8 s |
| 9c8b5b76, 330 s, two runs at once | 276, 267, 275, 271, and 1,020 and 1,731 while the host was short of cores | |

So backups cost the p99 nothing that shows in 100 s. The old build's runs were longer, and not by turns with the others. They were meant to be, but a mistake in the build command ran a2a0e19d on both sides.

**Five minutes, by turns.** 90f5b7fa ran for 310 s with kills, three times each way. Without backups the p99 was 269, 268 and 267 ms. With one every minute it was 264, 263 and 267.
A backup took 1.7 to 8.2 s, and a restore 2.9 to 4.5 s. Each restored store passed fsck and its audit, and lacked none of the 16 million rows from just before its backup.

**Earlier runs of five minutes had no result.** Three runs of 91bb45fc for 330 s passed their limit of 800 s, and printed nothing. The six runs above with backups passed theirs of 170 s while they audited the restored store, and so did one more of 70 s with a limit of 300.
The likely cause is the count of missing rows, which then made two strong reads for each instance, eight at a time. In a run of 45 s that was given the time, the audit and the count took 4.6 minutes.
That run restored in 1.6 s, and lacked 0 of 16,156,093 rows. The run of 70 s shared its machine with tests and had a p99 of 4.9 s, which was not explained.

## Three faults that a tester found

**A backup that compaction outran went on for 12 minutes, in silence.** The rounds were suspected first, but they are bounded. With 1 s added to each request, and a flush every second, a backup printed nothing for 600 s and never reached its first copy.
Its survey read a lane's end, then the checkpoint, found that compaction had passed that end, and began again. A node's survey has its query's deadline, and this one had none. It now gives up after five passes, and so does a read of the catalog that has timed out five times.
The progress also says when a round has come no closer. To let such a survey end by trusting a later checkpoint was not built, since it would change the proof of every strong read.

**A backup that was paused for 30 s blamed the store.** Every command gives up on a call that has had no reply for as long as an attempt may take, and that time went on during the pause. A call now counts only the time for which it meant to sleep, so this holds for all commands.

**A salvage claimed 476 losses, and had lost nothing.** A snapshot had been copied over its store, with the checkpoint and the witness. The commits that were flushed and swept since then looked lost, and nothing that is left says which blocks hold them: a copy that lacks one of those blocks looks the same.
So if the source has blocks that are later than every checkpoint, a missing commit now gets `MAY LOSE`, and a run of them gets one line. This showed only if each lane had a slot that the checkpoint had not counted. Otherwise the salvage saw the gap, and trusted no checkpoint.

## What is left

- Of 200 more seeds, from 8800, one failed now and then: [restores-1](bugs/restores-1-a-frozen-nodes-record.md). The salvages passed all of them.
- Spans in a backup have no way back into a live store.
