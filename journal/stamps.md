# One time for the copies of a write without timestamps

The hour of this design has since gone: a stamp is now [kept as long as its rows](bugs/wri-10-keyed-retry-after-an-hour.md).

## The problem

A log record without a time is stamped on arrival. With an `Idempotency-Key`, each copy of such a write used to carry
its own arrival, and a scan counted the earliest copy in its snapshot. That counts once at any one snapshot, but the
earliest copy need not be the first to commit. With the original's record delayed by 5 s and its retry sent to another
node, the line was first read at the retry's time, then at the original's, and a live tail sent it twice.

No rule in the reader can mend that: the first answer is given before the original exists. The copies have to agree
before either is stored, and the bucket is the only place where two nodes can agree.

## The options

Only the last was built. The others fell to an execution on paper.

- **One object for each write, put if absent, and deleted after an hour.** A deletion has no condition and may land at
  any time. A repeat after the hour makes the object again, a late deletion removes it, and that repeat's retry gets
  another time and counts twice. A retry at 59 minutes and another at 61 would also count twice.
- **The hour in the key, a GET of the last hour's object and a put of this hour's.** No key is used again, but two
  copies on either side of the hour can miss each other: the later reads before the earlier has put.
- **The hour in the key, and a put for this hour and then for the next.** Any two copies within an hour meet at one key,
  and both take what is there. The object also holds when the last copy came, changed by If-Match, so the window is an
  hour from the last copy and not something between one hour and two. It costs a second put, for these writes alone.

The hour in a key has to be the bucket's, or a node with a wrong clock would meet nobody. The checkpoint's time was
the first idea, but it stands still while no checkpoint is written and then jumps, which would part a write from a retry one
second later. So a node reads the clock by putting a scratch object and getting it, at most once in ten minutes and only
when such a write comes. If the bucket's own clock jumps by over an hour, a retry across the jump counts again.

The decoder stamps the rows with its own time and finishes, so the request's body is released before anything waits. A
group stores only the steps between its times, so the agreed time is then patched into each header, 16 bytes in place.

## What went

The `arrival` column, a flag in every run of the index, and a second scan, an hour wider than the query, that looked for
earlier copies. Retries of these writes are now dropped for good by merges, as all others are.

## What it costs

If the first copy fixes the time and is never stored, a retry much later has that older time. A live tail, which looks
back two minutes, then does not send it.
