# Suspicions about the store

**All nodes are killed within 10 s of an emptying, and their writes have no secret.** It does not happen, since a record waits for `store` or the witness (BUC-1).
In the simulation, kills 0.05, 0.3 and 1 s after an emptying left no write acknowledged, and a new node started. Kills after 3 and 9 s left a witness, and a repair kept all 56 and 176 writes.

**A retention that is dated ahead has blocks rewritten again and again.** It did, until WRI-4's fix made such a change wait for its time.
TestARetentionThatIsDatedAheadHasNoBlockRewrittenAgainAndAgain sees 21 merges without that condition, and at most 4 with it.

The others became bugs: a vanished registration (BUC-3), a hedged part under SSE-KMS (BUC-6), writes to an emptied bucket (BUC-1), an old `access` (BUC-8),
a removed `.incoming/` (BUC-10), S3 Express One Zone (BUC-11), and a checkpoint that a rebuild left halted (BUC-12).

**A lane that is closed in the background loses a write, or holds up a drain.** Not in 200 runs of 15 writes each, which came just as their ingester closed its lanes, while a third of the records and fences took up to 9 s.
Every write was acknowledged and in its record, no fence lay before one, and each drain ended in time.
