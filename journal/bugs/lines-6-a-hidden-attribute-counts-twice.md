# lines-6: a record of 700 kB is rejected if its long attribute has a field's name

Status: fixed

**Found by** a model that tested the fixes of logs and traces.

**How it showed.** It was said to pass the limit of 1 MiB, where 872a33df stored its line.

**Cause.** Since the fix of [clients-1](clients-1-a-field-hides-an-attribute.md) a chunk has such a value twice, and both counted.

**Fix.** The second counts only towards what a group can hold.

**Test.** `TestAnAttributeThatAFieldHidesCountsOnceTowardsTheLimitOfARow` in internal/logs.

**Cost.** None.
