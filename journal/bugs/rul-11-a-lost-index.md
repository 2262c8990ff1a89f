# RUL-11: a missing `rules/index` was taken for a store without rules

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** New nodes had no rules, and `pail fsck` found no damage.

**Cause.** Nothing told a lost index from one that was never stored.

**Fix.** An empty index is stored before the first shelf, so shelves without an index are damage. `pail repair` rebuilds it from
them.

**Tests.** `TestALostIndexIsNotTakenForNoRules`, `TestALostIndexIsRebuilt`.

**Cost.** In a store without rules each query node lists the shelves once an hour. An older store whose only load of rules failed
half way shows as damaged until it is repaired.
