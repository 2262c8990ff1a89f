# tally-1: groups whose zone could not commit were taken over only after minutes

Status: fixed

**Found by** a model that checked clients' records against the promises.

**How it showed.** The only ingester of a zone could put nothing, and could still read. Groups of that zone's four query nodes paged up to 125 s late, though another zone could commit.

**Cause.** Each further standby looks at a group half as often, and the first few could all be in the same zone.

**Fix.** Only the standbys of its own zone count as before a node. So each zone has one that looks every 20 s.

**Test.** `TestAnotherZoneStandsInWithinAMinute`.

**Cost.** Standbys read up to that many times more states as there are zones.
