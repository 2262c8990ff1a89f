# rules-1: after a rule moved, its namesake's alerts were no longer repeated

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** A group had two rules with one name and labels, and one moved. Alertmanager resolved the other's alerts after 15 minutes, while they fired.

**Cause.** Which rule an alert belonged to was guessed from its name and labels.

**Fix.** Each alert and each end is stored with its rule's key, and `Rule.owns` goes by that. The guess is left only for ends that an earlier build stored, and to choose which other groups' records to read.

**Test.** `TestAnAlertGoesOnWhileAnyNamesakeGivesIt`.

**Cost.** One more field for each alert in a state, which earlier builds pass over.
