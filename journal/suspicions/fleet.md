# Suspicions about many nodes

**A lane that was fenced while it was set aside acknowledges a write.** It does not: its record loses the slot, and the write goes on a new lane (TestLanesThatWereFencedWhileInDoubtAcknowledgeNothing).

**A node that shuts down in an outage loses what it owes, though the store comes back.** Not in 66 outages of 1 to 38 s, in which all puts, segments or records hung or failed.
Each drain ended within 5 s of the store's return (TestADrainOutlastsAnOutageOfAnyKindAndLength).

**A reset cuts a put's body, and the store keeps the part.** A put states its length and checksum, and a server that reads a cut one gets an error (TestAPutThatIsGivenUpMidwayNeverPassesForAShorterOne).

**Calls that fail for good take every probe, and keep a sound one from the store.** They delay it, which is BUC-17.

**Standbys that were dropped never replace a leader that dies with most of the dropped.** Another node takes over through the bucket.
In the simulation of 52 nodes, every link was cut for 25 s, in each of three ways, and then the leader and three quarters of the ingesters died silently. Another led within 7 s, and writes and strong reads were served.

**The budget for lenders of proofs leaves strong reads stale, or without a lender.** In the simulator, the leader and its first standbys could no longer list the bucket, while a node of fourteen got five strong reads a second for 40 s. No read was stale.
With two such lenders none was refused, and the slowest took 2.2 s. With four, 60 of 200 were refused, and with six 130 to 160: a read waits 6 s, and reaches a further pair every 2 s.
The refusals can be retried, and standbys alternate between zones, so that the loss of two zones' buckets leaves the third lender sound.
