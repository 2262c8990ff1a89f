# logs-8: with a filter, a push that was retried across the upgrade counts twice

Status: fixed

**Found by** a model that tested logs and traces.

**How it showed.** b2bf69e stored 30 pushes, they were sent again after the upgrade, and their service was split among shards. With `|= "failed"` a search and a count gave 54 to 56.

**Cause.** The retries whose first copy lies in another shard were looked up by their last time and id. A scan makes a group's header from the rows that its hints have left, so a group whose last line failed the filter was not found.

**Fix.** They are looked up by id alone.

**Test.** `TestAFilterDoesNotHideThatAPushWasRetriedIntoAnotherShard` in internal/logs.

**Cost.** None.
