# MET-22: an import doubles a sender that resumes at a window's edge

Status: fixed

**Found by** the first test of [mends-5](mends-5-an-import-doubles-senders.md). It shows before that fix too, and without recorded ids.

**How it showed.** Two senders collided in minutes 20 to 22, and one reported again in minutes 59 and 61. In minute 62 their `sum` was 1 at the source and 2 at the target, with no warning.

**Cause.** The import names the sender only in the window with the collision. The target shows the later sample as a second series, though it joins the two if the sender never paused.

**Fix.** The import [copies what each sender sent](shippers-1-an-import-from-another-pail.md), in every window.

**Test.** `TestAnImportCountsASenderOnceThatResumesAtAWindowsEdge` in cmd/pail.

**Cost.** See that page.
