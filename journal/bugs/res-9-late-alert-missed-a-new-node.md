# RES-9: PailRulesLate did not fire when a new node left evaluations out

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** The counter had its last value by the first scrape, so `increase` was 0.

**Cause.** A counter cannot show what happened before it was first scraped.

**Fix.** The alert uses the new gauge `pail_rules_last_missed_timestamp_seconds`.

**Tests.** `TestPailRulesLateSeesWhatANewNodeLeftOut`.

After the fix of RUL-20 that test's outage left nothing out, so it proved nothing. Its group now has no state, so that the oldest hour is left out at once,
and it demands that something was. `TestWhatIsLeftOutAfterALongOutageIsNeitherItsStartNorUnseen` checks the gauge for a group that has a state.

**Cost.** One more series for each node.
