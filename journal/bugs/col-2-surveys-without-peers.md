# COL-2: nodes that had lost their peers sent the store 60 times the usual requests, and went on after the links were back

Status: partly fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Forty simulated nodes and a store that takes 1,000 requests a second. A minute after a cut of 20 s it got 8,454 a second, and 18% of reads were answered.

**Cause.** Every node without a lender, and every standby of a slow leader, began a survey each 150 ms. Each read all the silent lanes, 96 at once.

**Fix.** A node spaces its surveys by the lanes that it has to read, 40 ms for each and 3 s at most, and reads 16 at once. The gap is set as soon as their number is known, so a survey that fails counts too.
While surveys are that dear, a standby passes a request for a proof on to the leader if it can reach that, and a node that reaches no query node makes none.

**Tests.** `TestLargeServiceReturnsAfterLinksAreMended` in lab/sim, and `TestANodeWithoutPeersSpacesItsSurveys` in internal/query.
The simulation serves again 20 to 30 s after the links are mended. [OVE-1](ove-1-forty-nodes-on-three-cores.md) has the runs on real nodes.

**Cost.** While many lanes are silent, a strong read waits up to 3 s longer. `Borrow` has a new value, which an older node takes for `FRESH`.

**Tries that failed.** Spacing alone brought the simulation back after 40 s, since the standbys all surveyed beside the leader. Forty real nodes on three cores were then not back after a minute.

**What is left.** During a cut of every link, forty nodes answer hardly any read. Lanes that their writers have ended still pile up until the leader fences them. `TestBugFortyNodesAnswerReadsWhileEveryLinkIsCut` shows it.
