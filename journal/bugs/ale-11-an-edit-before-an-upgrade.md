# ALE-11: after an upgrade, a replay asked an edited recording rule of the time before its edit

Status: fixed

**Found by** whom was not recorded.

**How it showed.** An older build stored a new expression for a recording rule. Soon after the upgrade, an alert on 30 minutes of its series fired falsely.

**Cause.** Shelves of versions 1 and 2 do not say when a group was edited, and that was taken for never.

**Fix.** Their groups are taken to have been edited when the shelf was stored. The next shelf keeps that time.

**Tests.** `TestAReplayDoesNotAskARecordingRuleOfTheTimeBeforeAnOlderBuildEditedIt`, which failed before. Its shelf of version 1 is written by the test.

**Cost.** A replay that needs recorded series from before that time is counted as missed. An evaluation from before it is still made, with the present text, but is counted as missed too, even if its own group was not edited.
