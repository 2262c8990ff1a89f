# K47: a hole fails its tenant's queries of any time

Status: open

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** One segment of today is missing, and a query about yesterday gets 500 until a repair.

**Cause.** A record says which tenants and keys a segment held, but not which times.

**Why no fix is possible.** Not within format 4. In one history the lost segment has a line of today. In the other it has a late line of yesterday, of the same service and length. Their records differ only in a checksum.
A query of yesterday needs the segment in the second, and must fail (P46). A new format could give records their rows' times, for the commits from then on. That was not built.

**Test.** lab/sim: `TestBugAHoleFailsNoQueryOfAnotherTime`.
