# Reading back what was sent, without changing what identifies it

## The problem

Pail acknowledged six kinds of input that it then dropped or changed without a word: rows under a standing deletion, bytes that are not UTF-8, names in other scripts,
levels such as `SEVERE`, an attribute `job` on a point, and a time that lacked a digit. Each was shown on a real node.

Each fix is a change to a decoder, and a decoder decides what identifies a row. An upgrade has at least 10 s of downtime, so every sender retries across it.
An ingester reads no stored rows, so it cannot know whether the last release has stored the bytes that it gets.

| Row | Counts once by | So a fix must keep |
|---|---|---|
| a line | its write's id, a hash of the decoded rows, and its group's number in the write | the hashed pairs, which rows are hashed, and where groups end |
| a shipper's line | also a hash of its stream, time, text and stored metadata | that hash |
| a sample | its series and time | its labels |
| a span | all its content | all of it |

The test came first. `TestWhatTheLastReleaseStoredCountsOnceWhenItIsSentAgain` has 9c8b5b76 store 400 random requests and make five deletions. This build then gets the requests again, in other encodings and batches, and must show the same rows.
It fails if rows from before the upgrade get the new labels, or if a line of 1975 is rejected before the hash. At first it missed a change to the shipper's hash, because the whole write was sent again too and its fuller copy counted. It now looks in between.

## What a line gains is stored beside what it had

Bytes and readable names are further pairs, which are added after the id is fixed. Ranks, purges and the shipper's hash know them by their names as pairs that another copy may lack.

| Option for names | Why not, or why |
|---|---|
| Change the cleaning | It changes the id |
| Hash the old name, and store only the new one | The id holds. But a standing deletion by the old name would not cover the retry, so a deleted line would come back. Queries by `caf_` would also end at the upgrade |
| Store both | Chosen. An answer leaves out an old name that has no letter, such as `___2`, if the value is there under its readable one. Filters still find it |

A stream's labels cannot gain anything, since blocks compare copies only within a stream. So a pushed label in another script keeps its cleaned name, and its readable one is metadata.

What is added must never cost a row, since a rejected row is not hashed. If it does not fit, it is left out with a warning.
A span has no such place, so its sender is only told.

## What a row changes goes by its time

A level and a series' labels are replaced, and not added to. The first plan was to keep the new level out of the id, as that of a severity number is.
The write then counts once. But storage skips the copy that lacks the level of a filter, so the line would count as `info` and also as `error`. A deletion by level would miss the retry, and a shipper's hash would differ.
That is the bug logs-10 again, whose cure reads every copy of the old rows.

| Option for `job` | Why not, or why |
|---|---|
| Rename it always | A retried delta counts in two series, for good |
| Rename it only if the request has two values | One counter would change its series from request to request |
| Hide it in the series' source, like the scope | The old copy and its retry would be two colliding senders, which both count |
| Reject the point | It keeps nothing |
| Rename it in points that are dated after the upgrade | Chosen |

The migration notes its time in the checkpoint, after the old nodes have been shut out. What they have stored was sent before that, and so is dated before it, unless its sender's clock is ahead by more than the downtime. So the time that is noted is [later than every stored row](bugs/upgrade-1-rows-dated-around-the-upgrade.md).
A row from before gets the old labels, byte for byte, and any later row gets the new ones. The time is one for all nodes, so a retry after the upgrade counts once too. A new store has no such time.
Levels use both ways: the new one stays out of the id, so even a line without a time counts once. [upgrade-1](bugs/upgrade-1-rows-dated-around-the-upgrade.md) is what remains.

An attribute that equals the resource's label is left alone, since nothing is lost and its series need not change.

## A row that is newly rejected still counts towards the id

If a line under a deletion, or one of 1975, were rejected before the hash, the write's other lines would get another id. So those two checks come after the groups are numbered.

The first plan was to cut the rejected lines out of their group, as a purge does. But a flush and a live tail find a group's copies by its last time, and no cut copy has ever been in a tail.
So a group is left out only if all of it is rejected. Otherwise it is stored whole, and the deletion hides and purges those lines as before. A line of 1975 is alone in its group anyway.

Samples and spans have no ids that depend on their neighbours, so those that are covered are simply left out, before the series limit sees them.

A rejection is final for the sender, so an ingester that may have missed a lift reads the checkpoint before it answers, and asks for a retry if there was one.

## What it costs

A write pays for a deletion of lines or samples only if its times and keys meet that. With the default end, which is now, new rows never do. The ids of deleted traces are read for each write of their tenant's spans.

These are the least and the median of five runs by turns, on a machine that was heavily loaded, with no deletion standing:

| | Before | After |
|---|---|---|
| Decoding the fleet's OTLP logs, ms | 32.6, 34.2 | 33.9, 37.1 |
| Remote write, ms | 0.236, 0.245 | 0.246, 0.263 |
| OTLP metrics, ms | 11.4, 12.3 | 11.4, 11.5 |
| The level of a line that has none, ns | 283, 307 | 362, 379 |
