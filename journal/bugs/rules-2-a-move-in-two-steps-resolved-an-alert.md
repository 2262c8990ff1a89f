# rules-2: moving a rule between files resolved its alert, and paged again

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** The rule was added to the new file first, as the manual says. When the old file was deleted, the firing alert fell back to pending.

**Cause.** An heir took no alert whose labels it had already, even if its own was only pending.

**Fix.** In `takeEstate` a firing alert replaces a pending one, and of two pending ones the earlier timer counts.

**Test.** `TestAnAlertGoesOnWhileAnyNamesakeGivesIt`.

**Cost.** None.
