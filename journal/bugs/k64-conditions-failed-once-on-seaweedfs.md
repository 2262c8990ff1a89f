# K64: the test of conditional puts failed once on SeaweedFS

Status: unexplained

**Found by** a run of the bucket's conformance tests against SeaweedFS 4.18.

**How it showed.** The test of conditions failed in one of two runs, and its message was not kept. It then passed 100 times alone.

**Attempt.** It was run 46 more times against a new SeaweedFS 4.18, beside other conformance tests as at first, and always passed. So did the probe that nodes make, and in five runs the test of races.

**Cause.** Unknown. The test does not retry, so a closed connection fails it, as happens on MinIO. A store that only now and then ignores a condition would be [K5](k5-a-store-that-seldom-ignores-a-condition.md).
