# core-6: one missing block stopped its shard's merges after a restart

Status: fixed

**Found by** a model that tested the core.

**How it showed.** Twenty tiny blocks of another tenant piled up.

**Cause.** The replica tried for ever to warm its cache from the block, and only one that serves may merge.

**Fix.** It gives up once the stored checkpoint still names all the blocks that it tried.

**Test.** `TestAMissingBlockStopsNoMergeOfANodeThatStartsLater`.

**Cost.** None.
