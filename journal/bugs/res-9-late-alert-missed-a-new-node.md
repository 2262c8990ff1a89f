# RES-9: PailRulesLate did not fire when a new node left evaluations out

Status: fixed

**How it showed.** The counter had its last value by the first scrape, so `increase` was 0.

**Cause.** A counter cannot show what happened before it was first scraped.

**Fix.** The alert uses the new gauge `pail_rules_last_missed_timestamp_seconds`.

**Tests.** `TestPailRulesLateSeesWhatANewNodeLeftOut`.

In that test nothing is left out any more (RUL-20). `TestWhatIsLeftOutAfterALongOutageIsNeitherItsStartNorUnseen` checks the gauge when something is.

**Cost.** One more series for each node.
