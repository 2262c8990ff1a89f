# BUC-12: a repair that met another version's block left the checkpoint halted

Status: fixed

**Found by** whom was not recorded.

**How it showed.** An old checkpoint was put back in a store whose blocks had a later format. `pail repair --apply` said that it must leave the store alone, but had already made the checkpoint unusable.

**Cause.** A rebuild halted the checkpoint before it first looked at the blocks.

**Fix.** It takes an inventory first, and halts only if that holds nothing of another version.

**Test.** lab/sim: TestARebuildThatMeetsABlockOfAnotherVersionChangesNothing, which failed without the fix.

**Cost.** A rebuild lists the bucket, and reads the labels of unknown blocks, once more.
