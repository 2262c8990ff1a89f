# hour-1: a listing waited for a load that would never begin

Status: fixed

**Found by** a model that tested the cache of the last hour, by reading its code. It did not show on real nodes.

**How it showed.** A listing without a name waits until a new replica has loaded its tenant's hour. If the replica had no series of that tenant, and its older blocks left the hour or its cache was shed before that load began, the listing waited until its timeout.

**Cause.** The sweep forgot the asking, so no load took it up, but left it marked as pending.

**Fix.** An asking that ends is given up, and the scans that wait for it read the blocks.

**Test.** `TestAListingDoesNotWaitForAnAskingThatHasEnded`.
