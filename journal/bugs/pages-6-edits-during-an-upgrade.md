# pages-6: rules that are reorganised during an upgrade lose alerts, or page twice

Status: partly fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** Rules were split and moved while one of two nodes ran 872a33df. Of 921 alerts, 59 paged twice and 25 lost their timers, and 13 short causes between two offsets were lost.

**Cause.** That build plays no part in a division, and has no bridge for a renamed rule.

**Fix.** An edit that moves, splits, joins, renames or relabels a rule gets 503 while a record of the tenant's groups is still of that build. A new node replaces such a record as soon as it has the group. Other edits are taken.

**What is left.** An old node, and the old `pail rules`, still take such an edit. So does a new one if no old node has any of the tenant's first 256 groups, and an old node may then get a new group.

**Why no fix is possible.** The old node stores the edit and evaluates it, and no new code runs in that. Only a higher format would stop it, and nodes could then not be replaced one at a time. For a new group, the roster does not tell the two builds apart.

**Test.** `TestRulesAreNotReorganisedWhileTheEarlierBuildHasAGroup`, and lab/bugs `TestBugAnEditThroughAnOldNodeLosesNoAlert` for the rest.

**Cost.** Such an edit reads up to 256 records. If the old nodes are stopped, it is refused until a new one runs.
