# K47: a hole fails its tenant's queries of any time

Status: open

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** One segment of today is missing, and a query about yesterday gets 500 until a repair.

**Cause.** A record says which tenants and keys a segment held, but not which times.

**Fix.** None was tried. Records would need their rows' times, which is a new format.

**Test.** lab/sim: `TestBugAHoleFailsNoQueryOfAnotherTime`.
