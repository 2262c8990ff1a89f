# runbook-4: repair dropped a tenant's rule files though they were whole

Status: fixed

**Found by** a model that followed the runbook.

**How it showed.** One listing had a flipped bit, or one get said that a shelf was missing. Or the index was from before an edit, and the shelves from after it.

**Cause.** The mending of rules went by one reply, and looked for another shelf only if the index was corrupt.

**Fix.** It lists twice, and believes only a second 404. A tenant whose shelf cannot be read gets its newest other one, and the plan says so.

**Test.** `TestAMendingDropsNoFilesOnOneReplyOrForAnEarlierIndex`.

**Cost.** That other shelf may be an older one: see [K30](k30-a-repair-brings-rule-files-back.md).
