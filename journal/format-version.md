# One format version, and shutting out the builds that know of none

**The problem.** Each kind of object had a version of its own, and a build called any that it did not know damaged. Nothing said when a new version might be written.
So every change of a format brought code for clusters of two builds, and three bugs (TAI-11, CHK-10, TAI-8) were such clusters that no code could make right.

**The design** is Pebble's: one number that only rises, with a name, a sentence and a migration for each step. It stands in two objects.
`store` rises first, because every writer reads it beside each upload. The checkpoint rises after the migration, because all nodes agree on it. A node that is killed between the two leaves a store that the next one finishes.
With the checkpoint alone, a frozen node would go on committing until it next read that, and a repair of an older build would rebuild a lost one.

## b2bf69e

That build cannot be changed, and looks for no format. These ways to stop it were weighed by reading its code. The last was built and run.

| Way | What b2bf69e then does |
|---|---|
| A checkpoint that it cannot read | It writes no checkpoint and sweeps nothing, but commits for ever, since writes are meant to go on without a catalog |
| A `store` and a witness that it cannot read, too | It takes both for damaged, stores its own witness, and by that witness goes on committing |
| A `store` that it cannot read, and a witness of another store | It commits nothing, but stays up and ready, and acknowledges buffered writes that it can never store |
| A `store` of its own version with another id, and the real identity where the secret was | It exits at its next write or sweep |

The last way has two holes, which fix the order and add one object.

- An old node that starts could take the false identity for its own. So the checkpoint becomes unreadable first, and an old node exits on that.
- The old repair would rebuild a lost catalog with the false secret. The only objects whose version it looks at before that are blocks that no checkpoint names. So `blocks/0000000000000000/0000000000000000` holds a label of version 255.

An old node may also have read `store` just before. So the migration fences every open lane, and then a commit has either landed before the new nodes serve, or never does.
A store that is made at format 3 has had no old nodes, and gets neither the wrapping nor that object.

**Who is still running?** To ping the nodes in the old roster would be quick, but needs the old calls, and a rehearsal on a copy of the bucket would wait for the original for ever.
So a new node watches the checkpoint, which an old leader stores every 2 s and its first standby after 5. Ten still seconds count as none running. That is the downtime that an upgrade adds.
They are counted as 20 answered looks. Counted by the clock, an outage of the bucket passed for stillness, and a waiting node could end a working cluster as soon as the bucket was back.
A wrong guess ends the old nodes, and loses nothing that they acknowledged strictly.

**Run with the real b2bf69e,** on a directory. Two old nodes took writes from six clients and evaluated a rule. A new node waited beside them for 16 s, and was ready 9.5 s after they were frozen.
One was woken with no new node running: it exited, and changed no object. The other was woken beside a new node, and exited too. Each of 955 acknowledged lines was there once.
The old `pail repair --apply` and `pail serve` changed nothing, with the store whole, and without the checkpoint, `store`, the checkpoint and the witness, or the checkpoint and `store`.

**6aee70d** does not read `store` before a commit. In the same run its woken nodes went on committing on new lanes, and stored their own witness. The new nodes read all 2,137 lines once.

**Limits.** The old `pail access` and `pail rules` look only at their own objects, and can still change them while those are of a version that they read.
An old node loses the buffered writes that it holds when it exits, as in any crash. One that was cut off from the bucket through the upgrade lost the 42 that it had taken in the first 6 s of the cut, and no strict one.

## Calls

The version of the calls is part of the gRPC service's name, so it costs no round trip, and b2bf69e refuses it without knowing why. A release that changes the calls must answer the last version too, until the format has risen past it.

## Format 4

8170ebf0 was no release, but its stores must open. To roll from it, every changed chunk, block and call would have needed two writers. So it is left as b2bf69e is: a new node waits for the checkpoint to stand still,
raises `store`, fences the lanes and raises the checkpoint. `store` rises to the last format at once, so that no build in between can start during an upgrade of several steps.

**Run with the real 8170ebf0,** on a directory. A new node waited beside an old one for 14 s and said so, while the old one took writes. It served 9 s after that was frozen. The old one was woken with a write waiting:
it did not acknowledge it, and exited with "this store needs a newer Pail". Its `serve`, `fsck`, `repair --apply` and `retention` said the same, and changed no object.

## Format 5

**The problem.** Format 4 had two releases that ran side by side. Fixes for [W4](bugs/w4-a-deletion-of-lines-cannot-be-lifted.md), [doubles-1](bugs/doubles-1-a-doubled-block-waits-for-a-repair.md) and
[expiry-1](bugs/expiry-1-rows-outlive-a-short-retention.md) had been built and undone for the sake of the first, and twenty files of the product named old builds. So the format is raised once more with all older nodes stopped,
and the package `migrate` does once what serving code did on every pass. The leader still runs a migration when all members know the next format, so later upgrades can roll.

| What serving code allowed for | What the migration does instead |
|---|---|
| Revocations stored as tenants, and a second list of credentials, which old commands would keep | It rewrites the policy. A command that only reads an old store sees it through the same function |
| Lifts without a note, which each sweeper and each change of the deletions looked for | It puts one note for all of them |
| Purges that missed a deletion by scope, for which every survey searched purged blocks, with a cache | It marks those blocks as unpurged |
| Blocks with doubled lines, which waited for a repair | It marks every block of logs as unverified |

**Doubled blocks.** To read all logs inside the migration would make the downtime grow with the store. To rewrite them all would write every byte again for a fault that few stores have.
So the mark is one bit of a block's entry, and mergers clear it after their other work. The price is that a doubled block counts twice until its turn.

**Proposals from before the upgrade.** The migration fenced only the lanes of writes. An old node's purge or merge could lie in its lane, be taken after the marks were set, and clear one.
To fence those lanes and take their records in first would leave a paused node that opens another. So a proposal now states its format, and one from before is rejected. That only wastes its work.

**Slow nodes.** Several new nodes may migrate at once, and a slow one may still be at it while a quick one serves. It must not take a new default limit for [an old limit of `*`](bugs/team-2-a-limit-for-every-tenant.md).
So a rewrite knows old bytes by themselves, and puts with If-Match, and all changes to the checkpoint share the put that raises its format.

**What still knows old formats elsewhere.** The aim was one package. A last search of the product for commits, formats' numbers and "earlier release" found no code that only lets an old node or command go on running, and no message that names a commit.
The object that stops the repair of format 2 moved to `migrate`, and the catalog's old envelopes into one file. The aim is not met for these, each of which would need stored rows to be rewritten, or is needed before the migration can run:

| Where | What | Why it stays |
|---|---|---|
| `catalog/unnumbered.go`, and fields by format in `format.go` | old identities, witnesses and checkpoints | `migrate` is built on the catalog. fsck, backup and salvage read a store that is not upgraded. The wrapped identity must outlast every later change of it, or a frozen node of format 2 would commit |
| `logs/block`, `logs/grams`, `traces`, `metrics/series` | decoders of old chunks and blocks | To rewrite every block would make the downtime days. They can go once a format demands that merges have done so |
| `logs/inherited.go`, `shard/inherited.go`, `metrics/query/scattered.go` | rows from before format 3, under other keys | A retry of such a write would count twice. New keys would mean rewriting those blocks |
| `logs/group/annex.go`, `logs/block/apart.go`, `Standing.MayBeOld`, `unixtime.WasTaken` | what an earlier release refused or did not derive | A write must keep its id and its groups. Copies also lie apart after a purge, in any format |
| `rules/upgrade.go` | old states | They are rows, which only a serving node can read |
| `deletion.checkOldRows`, `repair/lanes.go` | old rows lack some labels, and old lanes a second registration | They keep a deletion from passing over rows, and fsck from calling an old store damaged |

**Tests.** Five stores of old builds are upgraded with a kill after every put, and by four racing nodes with twenty seeds. Each must leave the same objects as an undisturbed upgrade.

**Run with the real 9c8b5b76,** twice, on a directory and a busy machine. Two old nodes took writes from six clients, and two new ones waited beside them for 16 s. They served 13 s after the old ones were frozen.
Woken with writes waiting, both old nodes exited at once and acknowledged none. Each of 1,724 and 1,647 acknowledged lines was there once. The old commands refused the store. They removed two drafts, and `serve` left a probe.
Stores that each of the five old builds had been killed on were read whole, with their tokens, credentials and alerts. From 6aee70d two kinds of retry count twice, as they did before.
