# samples-5: a sum over one server's series is refused for memory

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** With a replica label, an hour's graph of 20,000 series got 422 on a node of 512 MiB.

**Cause.** Since such series are read with a margin, the points of their whole family were held.

**Fix.** A series without siblings is visited at once.

**Test.** `TestTheSeriesOfALoneServerAreNotHeld`.

**Cost.** Each such series still takes 96 bytes between the two scans.

On a busy machine, the same graph straight after the writes still got 422 in 7 of 16 runs. So it did in 5 of 16 without the label, and in 3 of 16 at 872a33df. In the one run that was traced, the scheduler had found no room on the node.
