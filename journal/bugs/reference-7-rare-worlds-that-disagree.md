# reference-7: rare worlds of several edits disagree with the plain reference

Status: open

**Found by** the comparison with a plain reference, with new seeds.

**How it showed.** In about one of 500 worlds:

| Seed | What happens | Cause |
|---|---|---|
| 11345 | A short alert is lost, with no fault and no late row | A namesake is removed, and 7 s later one with a longer offset is split. The new part is taken for the removed rule, and leaves out the rows that this had passed |
| 9642, 11018 | A page is too short, or pages again with `pail_doubt` | Late rows lengthen an alert of a rule that is relabelled within the wait after an outage |
| 11698 | An alert pages twice | Rules are split and relabelled during an outage, and a replay sends the alert before its group does |
| 11088 | A pending alert's series get no staleness marker | A group with an interval of 10 minutes is split during an outage |
| 20096, 20164, 21591, 21882 | Two lack a staleness marker, one pages with a mark that is not due, and one is not repeated for 10 minutes | Not looked into |

The causes are read from the smallest world that still fails, and only the first was traced.

**Fix.** None was tried for these.

**Test.** `TestBugRareBakeriesAgreeWithTheReference`.

**Cost.** None.
