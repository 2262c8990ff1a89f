# streams-3: scans of a tail with many records took a node past its memory

Status: fixed

**Found by** a model that tested streamed remote reads.

**How it showed.** Query nodes of 768 MiB were sent 50 minutes of 12,000 series at once, a series at a time, and then read whole by two streams. The largest peak was 798, 931 and 820 MiB in three runs.
Two broad PromQL queries at a time took a build from before streams to 804.

**Cause.** A scan pinned all its records in one list, which grew by quarters. It paid for the list, but left four times as much as garbage, and a stream sends four scans to each shard at once.

**Fix.** Records go into slabs that never move, and a large group's are counted and get room of their own. By turns with those runs, the peaks were 670, 654 and 659 MiB.

**Test.** `TestPinningATailAllocatesLittleMoreThanItBorrows`.

**Cost.** A group that does not fit in the open slab is gone through twice. `BenchmarkANewGraph` changed by about 1%, which is within its noise.
