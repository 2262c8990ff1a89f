# pages-2: an upgrade pages again for an edit that was made under 872a33df

Status: open

**Found by** a model that tested the fixes to rules.

**How it showed.** After a split, a join or a relabelled move to a shorter offset, the upgrade paged without `pail_doubt`, even for a cause that had ended. The fixes of again-7 and reference-2 caused it.

**Cause.** Bridges and replays are derived for edits that the earlier build played otherwise.

**Fix.** None was tried. Those fixes stay, since they mend lost alerts.

**Test.** `TestBugAnUpgradePagesForNoEarlierEdit`.

**Cost.** None.
