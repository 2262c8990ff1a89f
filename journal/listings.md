# A listing is a hint

**The problem.** Every object has a checksum, and a reply that fails it is read again. A listing has none, and Pail believed it.
One flipped bit in one listing of a lane [made a strong read stale, and another damaged the store](bugs/stress-4-a-damaged-listing.md). The model in `spec/` had no such fault, because its reader reads every slot and lists nothing. The code had left the model there.

**The rule.** A listing only says which keys to read. Whoever acts on a listed key reads it first, and whoever acts on the absence of a key reads that key. Where its name cannot be known, Pail lists twice, and reads the keys on which the two differ.

| Who lists | What a damaged listing did | Now |
|---|---|---|
| A survey, for a silent writer's lane | ended the lane too early, or too late | The lane ends at a slot that was read and found empty, just after one that was read and found taken. If the listing misleads, the survey reads ever further ahead, and then halves the distance |
| A survey, for the registrations | called an open lane's registration missing | It reads those that the listing lacks. A new lane is on the roll |
| The search for gaps, and a fence | called a sound catalog an old one, and kept a dead lane open | They read the later slot too |
| The sweeper | deleted a stamp or a part by another key's date, and registered a lane that never was | Garbage goes by the key alone, so it is right about any key. What goes by its age is read first |
| Recalling a lost record | could make its hole too small, or endless | It lists twice |
| A new store, and the rules' index | took an empty bucket for one that had lost its identity, or its index | They read a listed key |
| A deletion's wait, and the notes of lifts | could miss an object | They list twice |
| fsck and repair | named slots that never were, and put them in the rebuilt checkpoint | fsck reads each lane's last slot, and repair lists twice |
| The client and the probe | called the store unfit for one listing out of order | They list up to six times first |

**Options that lost.**

- *Trust the ETag that the listing gives for the roll,* and read the roll only if that has changed. It saved a third request in each survey: 6,000 strong reads add 147 requests without it. It was kept at first, to stay within a test's budget of 120. But a listing that is whole and old then made a strong read stale, so the roll is now always read.
  No damage turns a new ETag into the known one, so the listing's will do. An old listing breaks the store's contract, and can hide a lane that no checkpoint has yet.
- *Use the first listing to skip.* A survey lists beside its first read, and lists again if the lane has moved by two slots. With only the first, a busy lane took two or three round trips, and not four.
  It passed every test here. But the scripts of the two bugs find their listing by the second request, and could then show nothing. The gain is only for strong reads while a writer is silent, so the order of requests stayed.
- *List nothing.* Reading ahead alone finds any end in about twice the logarithm of the distance. But only a listing shows the slots beyond a record that another program has deleted.

**Cost.** Two simulated nodes on `stalls` had ten writes and ten strong reads a second for five minutes, three times each:

| | Strong read, p50 | p99 | Gets a second | Listings a second |
|---|---|---|---|---|
| The writer answers: 9c8b5b76 | 146 to 148 ms | 272 to 279 | 49 | 15.5 |
| Now | 147 to 148 | 274 to 278 | 49 | 15.6 |
| The writer is cut off: 9c8b5b76 | 285 to 286 | 453 to 464 | 101 | 42 |
| Now | 304 to 306 | 503 to 520 | 111 | 42 |

So it costs nothing while writers answer. A writer that is cut off has often taken the next slot by the time it is read, and then costs one more round trip.
Real nodes at scale 0.01 made 44 to 45 puts, 27 to 28 gets and under 2 listings a second, before and after.

**What is left.** Each of these needs a second fault beside the listing's.
A lane whose writer could not put it on the roll within 2 s rests on its two registrations until a checkpoint has it, and a listing that lacks both [hides it](bugs/listings-1-a-listing-that-hides-a-new-lane.md), unless it lacks the roll too.
A listing that lacks the slots beyond a deleted record hides them from that survey. A fence first reads the next slot, so it cuts none off unless that is deleted too. Two listings that are damaged in the same way are believed, where Pail lists twice.
