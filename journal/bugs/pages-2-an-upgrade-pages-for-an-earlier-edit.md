# pages-2: an upgrade pages again for an edit that was made under 872a33df

Status: limit

**Found by** a model that tested the fixes to rules.

**How it showed.** After a split, a join or a relabelled move to a shorter offset, the upgrade paged without `pail_doubt`, even for a cause that had ended. The fixes of again-7 and reference-2 caused it.

**Cause.** Bridges and replays are derived for edits that the earlier build played otherwise.

**Attempt.** A node that took a group over from 872a33df noted that time in its state, and an edit from before it kept the effects that it had under that build. That ended the pages: 22 of 150 upgrades had gone wrong before.
It took 111 lines and 14 branches all over the engine, and what 872a33df had lost at such an edit stayed lost.

**Why it stays.** Pages now come at least once, and that code only spared a page, so it was deleted with format 5. An upgrade from 9c8b5b76 is not affected, unless that had itself just replaced 872a33df.

A split in the last 5 minutes before the upgrade is worse. 872a33df ended the alert in one group and began it in the other, and that end is repeated for 5 minutes, which cuts the other's alert short.
It did so with the deleted code too. In the marked test the alert was then missing for 60 s, and is now for 120 s, since the two groups' repeats come in another order.

**Test.** `TestAnUpgradePagesAtMostOnceMoreForAnEarlierEdit`, `TestAnUpgradeKeepsTheAlertsOfAnEarlierEdit` and the marked `TestBugAnUpgradeKeepsTheAlertsOfAnEditJustBefore`, on stores that 872a33df wrote.

**Cost.** One more page for each alert of a rule that was split or moved in the day before the upgrade.
