# pages-1: a growing flood resolved the alerts whose values had been cut

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** When a rule passed its limit, those alerts ended while their cause held. The second fix of [RUL-8](rul-8-one-long-value-silenced-a-rule.md) caused it.

**Cause.** They were looked for under their whole labels.

**Fix.** Values are cut first.

**Test.** `TestAFloodResolvesNoAlertWhoseValuesWereCut`.

**Cost.** None.
