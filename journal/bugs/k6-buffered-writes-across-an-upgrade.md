# K6: a node that is cut off through a rise of the format loses its buffered writes

Status: limit

**Found by** a reading of the journal and the manual.

**How it showed.** A node lost the 42 buffered writes that it had taken in the first 6 s of the cut, and no strict one.

**Cause.** It finds a format that it does not know, and stops.

**Why no fix is possible.** In one history the bucket answers the node's next put, and in the other not before the format has risen. When it acknowledges from memory, the two look alike.
Afterwards it must not write to a format that it does not know (P72). To wait for it would let any dead node hold up an upgrade, since those look alike too.

A frozen node of 6aee70d does not even stop when it wakes, and that release's `pail access` and `pail rules` still write. It never looks at the format, and a released program cannot be changed. In the one run of that, the new nodes read all 2,137 lines once.

**Test.** `TestBugANodeThatIsCutOffThroughAnUpgradeLosesNoBufferedWrite` is marked.

**Cost.** None.
