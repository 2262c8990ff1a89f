# keeper-4: an edit from a machine with a slow clock applies to the past

Status: fixed

**Found by** a model that tested wrong clocks.

**How it showed.** A group that was loaded by a clock 50 s behind paged for a cause that had ended 30 s before.

**Cause.** An edit has the time of whoever makes it, and is only ever taken back to the bucket's.

**Fix.** The editor reads the date that the bucket has given its new shelf, before the index names that. If it is over 3 s in the future, the editor asks the query nodes for the time, and dates the edit by their lower median. If none answers, it refuses the edit.
With two clocks it cannot do better. In one history it is 50 s slow, and the edit needs the bucket's time. In the other the bucket is 50 s fast, and the edit needs its own.

**Attempts.** At first it went by the date of the last checkpoint, which is old when no node runs, and by its own clock if no node answered.
Then an edit was dated by its shelf if it seemed over 10 s older. But with a bucket an hour ahead of both the editor and the node, a new rule was not evaluated for that hour, and lost its alert.

**Test.** `TestAnEditFromASlowClockIsRefusedIfNoNodeTellsTheTime`, `TestAnEditFromASlowClockIsDatedByTheStores`, and inspect's `TestAClockIsBehindOnlyAsFarAsMostQueryNodesSay`.

**Cost.** Each edit makes one more read, of one byte. While the bucket's clock is ahead, rules can be loaded only when a query node runs. If half of the query nodes are as slow as the editor, they outvote the bucket.
