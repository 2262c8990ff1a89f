# doors-3: a lift that 872a33df serves beside running new nodes gets no note

Status: fixed

**Found by** a model that tested the fixes to restores and lifts.

**How it showed.** As [lifts-3](lifts-3-a-lift-without-a-note.md) did.

**Cause.** A node put the note for earlier lifts only when it started.

**Fix.** Each sweep, every 10 s, notes any lift since the last.

**Test.** `TestARunningNodeNotesALiftThatAnEarlierReleaseServes`.

**Cost.** A lift can have two notes. The second takes about 35 bytes for each live block.
