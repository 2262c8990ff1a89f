# links-4: each look at a deletion by scope read all its blocks again

Status: fixed

**Found by** a model that tested the fix of [drills-5](drills-5-a-rollback-spares-rows-deleted-by-scope.md).

**How it showed.** Every `pail delete --list` read all 99 blocks of a store, at about 125 a second. Beyond some 20,000 blocks, no look would have ended within its 3 minutes.

**Cause.** That fix searches blocks though they are noted as purged, and kept nothing of the outcome.

**Fix.** A node remembers which of those have no row of the deletion, even from a look that was cut off.

**Test.** `TestABlockIsSearchedOnceForADeletionByScope`.

**Cost.** Up to about 40 MB for a million pairs of a deletion and a block, after which the node begins again.

**Limit.** The first search on each node still reads them all. On a large store, run the command against one node until it ends. Name a `job` or a `--start` to cover fewer blocks.
