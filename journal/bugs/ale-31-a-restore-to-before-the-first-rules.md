# ALE-31: running nodes never recovered from a restore to before the first rule file

Status: fixed

**Found by** a tester of operations, on real processes.

**How it showed.** After the restore and its repair, every route for rules gave 500 and named `pail fsck`, which found no damage. The rules that the restore had removed went on firing.

**Cause.** A node that has read an index takes a missing one for damage. To `pail fsck` and `pail repair`, no index and no shelves is a store without rules.

**Fix.** A repair that rebuilds the catalog first stores an empty index, if there is neither one nor a shelf.
If all of `rules/` is deleted and the catalog is sound, running nodes keep their rules, and their error now says to load the files again.

**Test.** `TestARebuildTellsRunningNodesThatThereAreNoRules`, which failed before.

**Cost.** One listing and one put in such a repair.

**Not chosen.** Nodes could take that state for a store without rules. Then a deletion of `rules/` would end every alert in silence.
