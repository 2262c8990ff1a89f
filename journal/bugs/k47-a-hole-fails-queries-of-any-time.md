# K47: a hole fails its tenant's queries of any time

Status: open

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** One segment of today is missing, and a query about yesterday gets 500 until a repair.

**Cause.** A record says which tenants and keys a segment held, but not which times.

**Attempt.** 872a33df refuses a record with further bytes. So the times of a segment's lines went into a last, empty section, in place of its keys, and a scan of logs failed only if it asked for those times. The marked test passed.
But 872a33df takes those times for keys, and widens the hole by them. With one segment of one service lost, a real node of that release failed the queries of 30 of 40 other services, and of none with its own records. So it was not kept. Metrics and spans were not tried.

A new format could give records their rows' times. That would mend the commits from then on, and was not built.

**Why no fix is possible** for the records of format 4. In one history the lost segment has a line of today. In the other it has a late line of yesterday, of the same service and length. Their records differ only in a checksum.
A query of yesterday needs the segment in the second, and must fail (P46).

**Test.** lab/sim: `TestBugAHoleFailsNoQueryOfAnotherTime`.
