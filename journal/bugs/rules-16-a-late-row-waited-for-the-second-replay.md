# rules-16: a row that was 30 s late paged after 16 minutes

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** The rule read 30 minutes of a recorded series.

**Cause.** The first follower left out a rule that needs over 20 minutes of its sources, or over 16 of them.

**Fix.** It leaves out none. It makes the last 20 minutes anew, and reads the rest as stored.

**Test.** `TestARowThatIsSecondsLatePagesSoonThoughItsRuleReadsFarBack`.

**Cost.** Such a rule makes a range query for each of its sources every 30 s, as others do.
