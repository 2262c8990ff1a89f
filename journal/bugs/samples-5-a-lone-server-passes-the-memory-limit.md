# samples-5: a sum over one server's series is refused for memory

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** With a replica label, an hour's graph of 20,000 series got 422 on a node of 512 MiB.

**Cause.** Since such series are read with a margin, the points of their whole family were held.

**Fix.** A series without siblings is visited at once.

**Test.** `TestTheSeriesOfALoneServerAreNotHeld`.

**Cost.** Each such series still takes 96 bytes between the two scans.
