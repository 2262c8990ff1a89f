# K53: a node on a large side of a partition refuses though it need not

Status: open

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** Twelve of forty nodes are cut off, and one of them answers that it is cut off from nearly all.

**Cause.** A node judges its side by the eight members that follow it, which may all be on the other.

**Fix.** None was tried. A larger sample takes more connections in every partition.

**Test.** lab/sim: `TestBugEveryNodeOfALargeSideOfAPartitionAnswers`.
