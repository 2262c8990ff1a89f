# pages-6: rules that are reorganised during an upgrade lose alerts, or page twice

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** Rules were split and moved while one of two nodes ran 872a33df. Of 921 alerts, 59 paged twice and 25 lost their timers, and 13 short causes between two offsets were lost.

**Cause.** That build plays no part in a division, and has no bridge for a renamed rule.

**Fix.** Format 5 is raised with all older nodes stopped, and shuts them out. So no group is ever shared with that build.
Before that, a new node refused such an edit while an old one had any of the tenant's groups. An old node still took it, and nothing could stop that while upgrades had to roll.

**Test.** The tests of the migration show that an old node stops. The script that ran both builds side by side is gone, since they no longer can.

**Cost.** This one upgrade cannot roll.
