# TRA-2: a span with a NaN counted twice if it was sent as protobuf and as JSON

Status: fixed

**Found by** a tester of the clients, with random spans on a real node.

**How it showed.** A trace had the span twice, where traces.md says that it counts once in either encoding.

**Cause.** A NaN's bits were part of a span's identity, and JSON does not carry them.

**Fix.** Every NaN in an attribute is stored with the same bits.

**Test.** traces `TestASpanCountsOnceWhateverTheBitsOfItsNaN`, seen to fail without the fix. The tester's script passed afterwards.

**Cost.** A span whose NaN has other bits counts twice if it is retried across the upgrade.
