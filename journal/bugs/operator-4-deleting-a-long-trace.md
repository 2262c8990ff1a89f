# operator-4: deleting a long trace takes twice the node's memory

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A trace of 3 million spans was deleted, and a node of 256 MiB reached 524.

**Cause.** To see whether a block has rows of a deletion, each purge and each look of `--wait` evaluated the whole trace as TraceQL does, and nothing was charged for that.

**Fix.** It goes over the trace as a survey does, which holds 131,072 spans' hashes at a time. The preview counts in the same way, and so no longer meets a limit of memory.

**Test.** `TestADeletionFindsTheSpansOfALongTraceWithoutHoldingThem` in internal/traces.

**Cost.** A preview reads a long trace again for every 131,072 spans.
