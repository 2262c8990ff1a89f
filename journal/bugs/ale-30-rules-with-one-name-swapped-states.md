# ALE-30: rules with the same name and labels swapped states at an edit

Status: fixed

**Found by** a tester of the core promises, on real processes.

**How it showed.** A group had two alerting rules with one name and the same labels. When the first was deleted, or one was added before it,
the other's firing alert was resolved, lost its `for` timer, and paged again.

**Cause.** Such rules were told apart by their order alone.

**Fix.** When a file is loaded, each rule takes the key of the one that it replaces (`rules/numbers.go`). That is one that is the same in everything,
or else one with its expression, or else the next in order. The shelf keeps the numbers from which those keys follow.

**Tests.** `TestAnAlertOutlastsEditsToOtherRulesWithItsNameAndLabels` and `TestARuleKeepsItsKeyInEveryText`. Both failed before.

**Cost.** Format: where the numbers are not in order, they follow the rules' times in the same list of a shelf, whose version stays 3. States do not change.
A build that reads version 3 and does not know of the numbers passes over them, and goes by the order as before.
