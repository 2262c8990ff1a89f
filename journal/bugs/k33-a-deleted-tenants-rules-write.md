# K33: a deleted tenant's rules went on writing

Status: fixed

**Found by** a reading of the journal and the manual.

**How it showed.** Minutes after `--whole-tenant`, new segments held the tenant's recorded samples. No read showed them.

**Cause.** What rules commit did not pass the check that refuses other writes.

**Fix.** Their rows are left out while the tenant is deleted.

**Test.** `TestADeletedTenantsRulesPutNoRowsInTheBucket`.

**Cost.** None.

**Limit.** Its rules are still evaluated until their files are deleted. A line on which a deletion's parser fails is in neither its preview nor its purge, as P161 has it.
