# links-1: after a rollback, a line that was deleted by `flags_2` comes back, and is reported as gone

Status: fixed

**Found by** a model that tested the fix of [drills-5](drills-5-a-rollback-spares-rows-deleted-by-scope.md).

**How it shows.** 872a33df stores a write, which is retried after the upgrade. A line is deleted by `flags_2`, and 872a33df runs again before the purge. After a second upgrade the line shows, while the deletion stands.

**Cause.** Only the retry has that attribute. 872a33df purges each copy alone, and so lacks the fix of [lines-4](lines-4-a-deleted-line-comes-back.md).

**Why no fix was possible.** Take a write of one line. In one history it had the attribute, and 872a33df has purged its retry. In the other it never had the attribute. The same deletion stands, and the same copy is left.
The line must go in the first (P160), and stay in the second (P161). Only a new format could keep that release from purging.

To undo [clients-1](clients-1-a-field-hides-an-attribute.md) would lose such attributes in plain use, which is worse. The changelog says to `--wait` before going back. Afterwards, delete the line by its text.

**Fix.** [Format 5](../format-version.md#format-5) is raised with all older nodes stopped, and none can run on the store again. The marked test staged that, and is gone.

**Test.** `TestNewNodesWriteNothingWhileOldOnesRunAndThenShutThemOut` in internal/store/migrate.
