# core-2, recovery-2: the backlog's hour can be five minutes

Status: fixed

**Found by** a model that tested the core. One that tested recovery found it too.

**How it showed.** With a short `--flush-interval`, writes got 503 for a backlog of 1,800 epochs after 5 to 30 minutes. That took only `--compact-interval 30m`, or the loss of the query nodes.

**Cause.** An epoch held 32 commits of a lane at most, so a quick lane made many with each checkpoint.

**Fix.** Once the backlog has 150 epochs, an epoch holds up to 2,048, which no lane makes between two checkpoints. So 1,800 epochs take at least 55 minutes at any pace.
Flushing early would have mended only the case with query nodes.

**Test.** internal/store/catalog: `TestABacklogOfQuickCommitsGrowsByAboutOneEpochForEachCheckpoint`.

**Cost.** While one shard is that far behind, a late checkpoint makes larger epochs, which are flushed in longer steps.
