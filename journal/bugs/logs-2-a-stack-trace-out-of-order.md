# logs-2, logs-3: a stack trace that lies in several pushes comes back out of order

Status: fixed

**Found by** a model that tested logs and traces.

**How it showed.** A stack trace in two pushes came back with its second half first, if the second push also had an older line. One that was in order was scrambled once its shipper had sent it again in other batches.

**Cause.** Only some rows at a stream's first and last time in a write recorded the write's arrival. Rows without one sorted first. And a copy was chosen for each line by itself, among copies that could not be compared.

**Fix.** Every row whose time another write may well have records the arrival: a coarse time, one that several lines have, and a stream's first and last. The copy that arrived first counts, and a shipper first sends its lines in their order.
Of what earlier releases stored, a write that has all the lines of a time wins whole, and ties go by the write's id. Where they recorded nothing, the order cannot be known.

Preferring the write with the most lines of a time fails on paper: with pushes of 1, then 2 to 4, then 1 and 2, the first line would take its place from the last push.

**Test.** `TestStackTracesKeepTheirOrderHoweverTheyAreSentAgain` and `TestAStackTraceKeepsItsOrderAmongTheLinesOfOtherThreads` in internal/logs.

**Cost.** One more number is stored for every line whose time is a whole millisecond, and for two lines of each stream in other writes. In one flush, a line of the benchmark's fleet grew from 44.0 to 44.3 bytes, and a short line with a time in milliseconds from 15.0 to 17.5.
