# backups-3: a salvage of an old store expired its rows at once

Status: fixed

**Found by** a model that tested backups.

**How it showed.** A store with a retention of 7 days was salvaged 21 days after its last node had stopped. Within 10 s of a node's start the new store had no rows. After a plain restore they stayed until `pail retention --accept-clock`.

**Cause.** A salvage always rebuilds the catalog, and a rebuilt checkpoint began with no steady clock, so any time was believed. A repair's rebuild forgot a doubted jump in the same way.

**Fix.** The rebuilt checkpoint takes the steady clock of the one that it replaces.

**Test.** internal/backup: `TestWhatIsRestoredWeeksLaterExpiresNothingUntilTheClockIsAccepted`.

**Cost.** None. If the checkpoint is lost, or a sync tool has given it a new date, only a jump that the nodes had already doubted is known.
