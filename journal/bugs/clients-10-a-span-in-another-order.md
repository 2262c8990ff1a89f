# clients-10: a span that is retried with its attributes in another order counts twice

Status: fixed

**Found by** a model that tested the clients.

**How it showed.** One span was sent twice, as a sender that encodes each try from a hash map would send it. Its trace had two spans.

**Cause.** A span's identity was all its bytes, with the attributes as they came.

**Fix.** Reads now know a span by a hash of it with every list of attributes sorted: its own, those of its resource, scope, events and links, and maps among their values. That hash also gives every NaN the same bits, which mends what was left of [TRA-2](tra-2-a-span-with-a-nan-counted-twice.md).
Spans are still stored and returned as they came. Sorting them in the decoder would have made every retry across the upgrade count twice, and changing the order of blocks would have needed a new format.

**Test.** `TestASpanCountsOnceWhateverTheOrderOfItsAttributes` in internal/traces.

**Cost.** Blocks keep one copy for each order. Outlining a large trace takes more CPU.
