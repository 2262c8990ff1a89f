# K5: a store that ignores a condition only now and then passes the probe

Status: limit

**Found by** a reading of the journal and the manual.

**How it showed.** Such a store can let a fence replace an acknowledged record.

**Cause.** The probe makes about ten puts.

**Fix.** No probe can be complete: a store may keep every condition until the probe has ended.

**Test.** `TestBugProbeRefusesAStoreThatIgnoresOneConditionInAThousand` is marked.

**Cost.** None.

**Why no fix is possible.** One store keeps every condition, and another keeps all until the probe has ended. The probe gets the same replies from both, and must accept the first. A longer probe would catch the marked test's store, and miss one that fails less often.
