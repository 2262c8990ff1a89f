# reference-7: rare worlds of several edits disagree with the plain reference

Status: limit

**Why it is a limit.** After an edit, [a page may come again](../saying-when-blind.md). The one lost page, of seed 33249, was [rules-9](rules-9-a-deletion-stopped-replays.md), and is fixed.

**Found by** the comparison with a plain reference, with new seeds.

**How it showed.** In about one of 500 worlds:

| Seed | What happened | Cause | Fix |
|---|---|---|---|
| 11345 | A short alert was lost, with no fault and no late row | A namesake was removed, and one with a longer offset was split. The new part was taken for the removed rule, and left out the rows that this had passed | A rule with another expression is no heir if it would leave out rows that a namesake of its edit had not reached |
| 11088, 20164 | A pending alert's series got no staleness marker | A part of a split went on while the rule that it came from, in the same group, still waited for senders. What that found afterwards went to nobody | The part waits for it, as for one in another group |
| 21591 | A firing alert's series got none | An heir with a longer offset handed the alert on before it had reached the alert's last sample, and the marker came before that | The alert keeps the row time that it had reached |
| 21882 | Two alerts were neither repeated nor ended for 10 minutes | A slow heir took a bridge's alerts, and stopped asking before the first group had handed its ends over | It asks until each group on the way has |
| 11698 | An alert paged twice | A replay took an evaluation that an ancestor still owed for one that it had made | It stops before that |

**What is left.** No fix was tried for these.

| Seed | What happens | Cause, as read from the smallest world that fails |
|---|---|---|
| 9642, 11018 | A page is too short, or pages again with `pail_doubt` | Late rows lengthen an alert of a rule that is relabelled within the wait after an outage. 11018 now passes, since that wait is measured better, but nothing was done about its cause |
| 20096 | A first page has `pail_doubt` | Late rows, and a move and a relabelling within 6 s |
| 30716, 31825, 31786 | A true page comes under a second before the reference allows, an alert pages twice, and a series gets no staleness marker | Not looked into. They are the 3 of 2,000 new seeds, from 30000, that disagreed after those fixes, and they did before |
| 34055 | An alert is repeated after 73 s | Not looked into. It is the 1 of 300 from 34000. It agreed before those fixes, under the wider judge |
| 300643, 301392, 301182, 300723, 301112 | In two an alert is not repeated for 2 to 3 minutes, in two it pages twice, and in one its page is late | Not looked into. They are the 5 of 3,000 new seeds that disagree with the strict judge, and did so before write-offs too |
| 581435, 581543, 581547, 581557 | A page is late, an alert pages twice, one is not repeated for 77 s, and a page is called false though it begins within its cause | Not looked into. They are 4 of 600 new seeds. A fifth [lost a page](blind-3-a-late-alert-at-a-split.md) |
| 91001977, 91001842, 91000998, 91000912 | In two an alert pages twice, in one two pages are late, and in one a page is too short | Not looked into. They are 4 of 2,000 new seeds. A fifth [lost a page](blind-4-a-copy-that-became-an-heir.md) |
| 77001316, 77001415 | A firing alert on logs is not repeated for over 2 minutes, while its rule moves to a slower group in two steps | Not looked into. They are 2 of 400 new worlds with such a move, and fail without the fix of blind-4 too |

Seeds 20613 and 20789 page late, by the rig's doing. It refuses a node's reads until that follows an edit, and a node that has never committed takes that for an outage of unknown length.

**Test.** `TestBakeriesThatOnceDisagreedAgree`, and `TestBugRareBakeriesAgreeWithTheReference` for the rest.

**Cost.** If a rule is removed just before a namesake is split, the new part starts its own alerts anew. A part of a split waits for up to 5 minutes while the rule that it came from fails.
