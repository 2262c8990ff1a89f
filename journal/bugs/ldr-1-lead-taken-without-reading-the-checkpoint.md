# LDR-1: a node that could not reach the leader took the lead although the checkpoint was going on

Status: fixed

**Found by** runs of `TestIngestersThatReachNoLeaderLeaveSurveysToTheQueryNodes`, which failed now and then.

**How it showed.** `TestIngestersThatReachNoLeaderLeaveSurveysToTheQueryNodes` failed now and then, once in about 35 runs with other seeds. One of its ingesters had become the leader, and so listed the lanes.

**Cause.** A node that has lost the leader reads the checkpoint if its copy has stood still for 5 s, then reads the roster, and then claims the lead if its copy has still not moved.
When the 5 s ran out during the read of the roster, it claimed without having read the checkpoint. The slower the store, the likelier that was. Two leaders give the same answers as one, but the lead went back and forth.

**Fix.** It claims only if that was due both before and after its reads.

**Test.** `TestANodeThatIsCutOffReadsTheCheckpointBeforeItTakesTheLead` in lab/sim. Without the fix the term rose from 1 to 8, 9 and 12 in two minutes.

**Cost.** A node whose wait ends during a read of the roster claims with its next search. No format or protocol changed.

**Tried against the fix.** Of twelve nodes, the leader and six or all eight standbys died in silence, while the roster or the whole bucket took up to 2 s for a request. The rest had one leader after 5 to 13 s.
