# pages-6: rules that are reorganised during an upgrade lose alerts, or page twice

Status: limit

**Why it is a limit.** Format 5 is raised with all older nodes stopped, and this build no longer runs beside them. The rest of this page is about the build that did.

**Found by** a model that tested the fixes to rules.

**How it showed.** Rules were split and moved while one of two nodes ran 872a33df. Of 921 alerts, 59 paged twice and 25 lost their timers, and 13 short causes between two offsets were lost.

**Cause.** That build plays no part in a division, and has no bridge for a renamed rule.

**Fix.** An edit that moves, splits, joins, renames or relabels a rule gets 503 while a record of the tenant's groups is still of that build. A new node replaces such a record as soon as it has the group. Other edits are taken.

**What is left.** An old node, and the old `pail rules`, still take such an edit. So does a new one if no old node has any of the tenant's first 256 groups, and an old node may then get a new group.

**Why no fix is possible** for an edit through an old node. Take two histories. In one, all nodes run 872a33df. In the other a new node has joined, but it only ingests, as in the marked test, or none of its writes has landed yet.
The old node gets the same request and reads the same rules and records in both. So it does the same: it stores the edit, and sends the end or the second page that makes the bug. Nothing takes a notification back, and the old node's code cannot be changed.
To stop it, the first new node would have to store something that the old ones refuse, and an upgrade could then not roll.

**What that does not cover.** Where a new query node already runs, the window could be narrower. A new leader could give the old nodes no groups, at the price of all groups on the first new node. And a new node could refuse such an edit while any old one is a member, if it asked each for its build. Neither was tried.

**Test.** `TestRulesAreNotReorganisedWhileTheEarlierBuildHasAGroup`, and lab/bugs `TestBugAnEditThroughAnOldNodeLosesNoAlert` for the rest.

**Cost.** Such an edit reads up to 256 records. If the old nodes are stopped, it is refused until a new one runs.
