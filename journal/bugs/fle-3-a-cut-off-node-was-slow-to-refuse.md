# FLE-3: a node that was cut off from a large cluster took up to 5.4 s to send its clients elsewhere

Status: fixed

**Found by** a run of the whole suite, and then by repeating one test.

**How it showed.** `TestAnIngesterThatHasLostItsPoolRefusesBeforeTheCheckpointTellsIt` failed in about one run of twelve, since the fix of [FLE-1](fle-1-208-nodes-after-a-fault.md).

**Cause.** That fix made a node wait for a late heartbeat before it pings its sample of 8 members. It then still pinged them two at a time, and each pair took 300 ms to fall into doubt.

**Fix.** It pings two at first, and two more for each that is silent. So a node whose peers answer pings as few as before.

**Test.** That test, unchanged. It allows 4 s from its last write. Before the fix, 60 runs took 2.95 to 4.2 s, and four were over. After it, 240 runs took 2.35 to 3.65 s.

**Cost.** A node that hears neither its leader nor any peer, and has dead members in its sample, pings up to 8 members a second, where it pinged 2.
