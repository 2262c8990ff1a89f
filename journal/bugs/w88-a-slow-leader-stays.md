# W88: a slow leader stays while many lanes are silent

Status: open

**Found by** a model that read the manual against the promises.

**How it shows.** All nodes restart, and the new leader is on a slow machine. It is marked as slow, and yet leads until the lanes of the dead are fenced, which takes at least 12 s.
P140 has had this exception since it was made. It costs only time.

**Cause.** A leader fences a lane after it has itself seen that silent for 12 s. An heir would read all the lanes again, and begin that wait anew.

**Attempt.** The leader handed over whatever the lanes did. The marked test then passes, but `TestTheLanesOfTheDeadAreFencedThoughLeadingMakesEachNodeSlow` fails:
where it is the reading of the lanes that makes a node slow, each leader hands over before its 12 s are up, and the lanes stay open. That is worse, so it was undone.

**Test.** lab/sim: `TestBugASlowLeaderHandsOverThoughManyLanesAreSilent`.
