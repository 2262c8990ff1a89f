# lifts-5: a second repair purges the rows since a lift that 872a33df served

Status: fixed

**Found by** a model that wrote a test for [lifts-2](lifts-2-an-unread-block-keeps-deleted-rows.md).

**How it showed.** A repair failed as it purged. The second run took the tenant's row from after the lift.

**Cause.** The first run made the deletion's own note from the note for all earlier lifts. That has only the names of its blocks, so none seemed to hold the tenant's rows, and all were left out.

**Fix.** A note that is made from a note lists all its blocks.

**Test.** `TestARestoredBlockThatWasReadSoundlyIsNotGivenUpDuringItsPurge`.

**Cost.** None.
