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

**Under a silent cut of every link** a node tried the other query nodes in turn, and each took 3 s to be found dead, so some reads timed out at 20 s. It now has them all pinged at once.
`TestANodeThatIsApartFindsAtOnceWhichOthersAreSilent` fails without that.

**What is left.** Among more than 32 nodes, reads are refused for the first seconds of a cut of every link. In lab/sim, forty nodes refused for 6 s, and then answered all 102 reads that were sent in two minutes.
`TestBugFortyNodesAnswerReadsWhileEveryLinkIsCut` shows it.

**Why no fix is possible.** In one history a node of forty loses all its links, and the others keep theirs. In another every link is cut. The node sees the same in both: no peer answers, and the bucket is as it was.
P111 has it refuse in the first, and P51 has it answer in the second. They differ only once the leader has found the others silent, and has stored a roster that says so. From then on the node answers.
To hold the read until then would keep the clients of a lone node from the others for as long, which [FLE-3](fle-3-a-cut-off-node-was-slow-to-refuse.md) was about.
