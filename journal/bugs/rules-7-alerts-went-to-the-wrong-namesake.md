# rules-7: an edit gave alerts to the wrong namesake, which ended them

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** Two groups with one rule each were renamed as their thresholds changed. One alert was resolved and paged five more times, and a series had a gap. Splitting, joining and reordering such rules did the same.

**Cause.** All of a rule's alerts went to one rule, which was chosen by its order.

**Fix.** That rule is now only their keeper. After an edit, each namesake's expression is answered for the time of the edit. Each takes the alerts and series that it gives, and the keeper lets go of those without ending them (`namesakes.go`).
To pair rules one to one was rejected, since no pairing is right for a split. Both sides ask about the same time, or an alert that ended between their evaluations would belong to neither.

**Test.** `TestAnAlertGoesOnWhileAnyNamesakeGivesIt`.

**Cost.** After such an edit, a query for each namesake, and a read of each record that it may take from.
