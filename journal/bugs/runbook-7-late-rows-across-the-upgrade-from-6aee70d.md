# runbook-7: late rows from before an upgrade from 6aee70d fired no alert

Status: fixed

**Found by** a model that tested the runbook.

**How it showed.** Rows from 20 s before the upgrade came 10 s after it. No rule paged, and no metric moved.

**Cause.** That build made no replays, so its state did not say where they begin.

**Fix.** They begin 6 hours back, or at the tenant's last edit if that is later.

**Test.** `TestALateRowFromBeforeAnUpgradeFromABuildWithoutReplaysFires`.

**Cost.** Alerts that the old build missed in that time page after the upgrade.
