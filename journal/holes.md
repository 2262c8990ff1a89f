# Going on around a damaged segment

## The problem

One flipped bit in one segment kept every tail from catching up. The node never became ready, every tenant's queries of every signal failed, and no shard could flush.

## The options

**Fail only the shards whose sections are damaged, and let them wait.** It is the smallest change. But a small cluster has one shard for each signal, so that is still every tenant's logs.
The shard's tail fills its memory, nothing is swept because the lowest watermark stands still, and an hour later its writes are refused. We did not build it.

**Skip the rows.** That is a silent wrong answer.

**Remember what is missing.** The record is a separate object, and already had each section's signal and keys. It now has a 64-bit filter of its tenants too. A flush leaves the section
out and lists a hole in the checkpoint. This is what we built.

## What it takes

- A scan fails if a hole inside its snapshot matches its signal, keys and tenant. Chunks do not carry their times, so the query's range does not spare it. Another tenant shares the filter's bit once in 64.
- The hole keeps its record and segments from the sweeper. One path heals it, whether the object was restored or given up: the owner reads the commit again, and proposes its rows as a block.
- A tail of metrics also claims to cache all recent rows. So a tail starts again when the blocks gain rows for which it had a hole, and never copies a commit with a hole to another owner.
- A chunk that the tail refuses becomes a hole too.

A damaged record cannot be contained like this, since any query may need it. A missing one is also what an old checkpoint looks like, and to flush past it would be to accept that checkpoint.
A damaged record of proposals is simply rejected.

## Holes and lost records in full, as of 8170ebf0

If a segment is damaged, its record still says which signal, keys and tenants each lost section had. That is a **hole**.
A query that could need it fails with 500, and all others are answered. A flush goes on around it and
lists it in the checkpoint, which keeps the record and the segment from being swept. The shard's owner tries it
every 10 s, and writes its rows as a block once it can be read again. A damaged record [becomes a hole too](../spec/design.md#when-a-record-is-lost).

Say a record that names one segment of a tenant's logs is corrupt or missing. Only that tenant's queries of those logs fail, and `pail repair` makes the record again.

A segment's label holds the signals, keys, tenants and checksums of its sections, and a **forecast** of the slot whose record will name it, alone.
That is nearly always right. When it is not, because uploads shared a record, overtook each other, were hedged late or were given up,
the writer puts a small **correction** beside the record, which lists its segments. So it does when a run of overlapping uploads ends. No write waits for that, and later labels and corrections note that there is one.

So the lane's other objects show which segments a lost record named, and whether they are all there. If they are, the holes cover only what those hold.
A correction may be lost too, so a forecast counts only if it is confirmed: by a later label or correction, or by the object numbers that the checkpoint saw the record be done with.
A survey counts such a slot as a record, unless it is the lane's last and is empty.

If one of the segments is missing as well, or has no label, or nothing confirms the forecast, the record stops every read and flush at first. After 20 s it becomes a hole for all tenants, keys and signals:
flushes go on, and reads fail until it is restored or repaired, which is a [known issue](bugs/wri-21-a-record-that-cannot-be-recalled.md). The repair keeps the segments that are left, and reports a loss.
Some may never have been committed, and a shard that has read the record does not read it again. So the repair first commits their rows on a lane of its own, as a retry would.
