# usage-3: queries of new blocks of logs counted no bytes

Status: fixed

**Found by** a model that tested usage and events, before any release.

**How it showed.** After the benchmark, `pail usage` said that 827 queries of logs had read 0 bytes of blocks. Their events said the same.

**Cause.** A read of a block that is held in memory returned before it was counted. The two features were built at the same time.

**Fix.** That read counts too (`store/block/reader.go`).

**Test.** `TestAReadCountsItsBytesWhereverTheyAre`.
