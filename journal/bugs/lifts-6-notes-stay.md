# lifts-6: the notes of lifts stay in the bucket for ever

Status: limit

**Found by** a model that tested the core, by reading the sweeper.

**How it shows.** Each lift leaves up to two objects under `lifts/`. Both list the store's retired lanes, and one also the ids of all its live blocks. They have no rows and no selectors. fsck reads them all, and a node that starts lists them.

**Cause.** A note is there for a backup from before its lift, which may be copied over the bucket at any time.

**Why no fix is possible** for the last note. In one history no backup from before the lift is left. In the other one is, of any age, and is copied over the bucket tomorrow. The bucket is the same in both.
Without any note the second loses the rows since the lift, as in [lifts-3](lifts-3-a-lift-without-a-note.md). So no age makes the last note garbage.

**Not tried.** Later notes could perhaps stand for earlier ones, which could then be swept.

You may delete the notes that are older than your oldest backup.

**Test.** `TestBugTheNoteOfALiftIsSweptAtLast` is marked.

**Cost.** None.
