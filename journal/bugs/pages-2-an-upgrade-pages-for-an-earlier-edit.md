# pages-2: an upgrade pages again for an edit that was made under 872a33df

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** After a split, a join or a relabelled move to a shorter offset, the upgrade paged without `pail_doubt`, even for a cause that had ended. The fixes of again-7 and reference-2 caused it.

**Cause.** Bridges and replays are derived for edits that the earlier build played otherwise.

**Fix.** A node that takes a group over from 872a33df notes that time in its state (`previous.go`). An edit from before it keeps the effects that it has under that build: no division, seam, new bridge or replay of an ancestor.
At first only the edits that the group had gone past were left out. But a slow group and a quick one then disagreed about one edit.

**Test.** `TestAnUpgradePagesForNoEarlierEdit`, on a store that 872a33df wrote. Both engines were also run in one process, on the worlds of the plain reference: 22 of 150 upgrades went wrong before the fix.

**Cost.** One more put for each group at the upgrade, and an optional field in its state. What 872a33df lost at an edit stays lost, and so do late rows from before a move that it made.
