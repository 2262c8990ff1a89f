# rules-6, rules-13: the upgrade from b2bf69e paged for a pair's past

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** A rule that divided by two for a pair paged just after the upgrade, though it had never been true. An ended alert with a replica label paged again.

**Cause.** Replays of the time before the upgrade counted the pair once, and took the difference for late rows. The search of `ALERTS` for earlier episodes did not name the replica labels, so its answer lacked them.

**Fix.** The state keeps the row time of the upgrade. A replay finds nothing before it if the rule reads a series with a replica label. All three queries of what rules have stored now name both labels.

**Test.** `TestAnUpgradePagesForNothingThatAPairHadSentBefore`.

**Cost.** For such a rule, a late row from before the upgrade fires nothing. That is counted as a missed replay.

**Since then.** [No alert is dropped for doubt](../saying-when-blind.md), so this one is sent with `pail_doubt`. The test is `TestAnUpgradeMarksWhatItFindsInWhatAPairHadSentBefore`.
