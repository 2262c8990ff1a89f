# tally-1: groups whose zone could not commit were taken over only after minutes

Status: fixed

**Found by** a model that checked clients' records against the promises.

**How it showed.** The only ingester of a zone could put nothing, and could still read. Groups of that zone's four query nodes paged up to 125 s late, though another zone could commit. Writes through those query nodes got 503.

**Cause.** Each further standby looks at a group half as often, and the first few could all be in the same zone. A node counted as stalled only if it could not read, so the query nodes went on passing writes to that ingester.

**Fix.** Only the standbys of its own zone count as before a node. So each zone has one that looks every 20 s.
An ingester that has lacked a lane for five checkpoints says that it is stalled, and is then the last choice.

**Test.** `TestAnotherZoneStandsInWithinAMinute` and `TestQueryNodesPassWritesToAnotherZoneWhenTheirIngesterCannotPut`.

**Cost.** Standbys read up to that many times more states as there are zones. Writes are still refused for about the first 30 s.
