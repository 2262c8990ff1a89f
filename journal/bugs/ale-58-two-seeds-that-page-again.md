# ALE-58: a slow node's notification can cross its rival's, and page again

Status: limit

**Why it is a limit.** [Pages come at least once](../saying-when-blind.md), so the behaviour stays.

**Found by** seed 5003259 and siege 12 of `internal/rules/oracle`. A node read the record, its rival replaced that and announced the next episode, and the first node's old end then cut the page. A repeat can revive an alert in the same way.

`drawCrossing` makes worlds for this: two rivals, alerts that flap, and gets of up to 4 s on one node. Each row below adds to those that were kept.

| Change | Worlds that fail |
|---|---|
| None | 75 of 400 |
| Only repeated ends wait for an evaluation that is due. Not kept | 71 of 400 |
| All but news waits for it, and a node that finds a rival's record leaves the sending to that one | 60 of 400 |
| After a failed read, an alert that another node announced counts as a repeat | 17 of 400 |
| A rival is also known by a lost put, and by a record that the node only published | 3 of 400 |
| It is given a minute, a node also waits for its own puts, and retractions wait too | 1 of 1,000 |
| Retractions do not wait, since a node must end at once what it may have revived | 2 of 1,000 |

The end of such an alert at first waited for the rival, too. `TestANodeThatWasCutOffDoesNotLeaveAnAlertFiring` then failed 41 of 200 runs, and now none of 500.
In seed 10000038 a node went on holding an alert whose end its rival had sent. It no longer does.
In seed 3, a node took itself to have revived an alert that it had last sent before its end, and so did not wait. That failed 11 of 300 runs. Such an end now waits for an evaluation that is due. To have it wait for the rival too failed other seeds.

**What is left.** The waits are bounded, or a node that cannot put would send nothing. A later sweep of seeds 0 to 1,499 had 16 failures, and most had no failing put. At 872a33df, 13 of those fail in each of 20 runs, and the marked test plays five of them. Alertmanager fences no sender, so no wait closes this altogether.

Since the oracle's nodes wait for senders, siege 6000069 meets this in 19 of 64 runs, where it had in none of 32 (`TestBugASiegeWithASlowRivalCutsNoPage`). An episode of 50 s is cut after 1.5 s, and ends before its first repeat.
A route with a `group_wait` then pages nobody, and no built-in alert says so. To have the slow node read the record again after its end, and announce what it has cut, was not tried.

**Why no fix is possible.** A node's read of the record may be overtaken before its request arrives, and Alertmanager takes no condition. The node sees the same whether a rival has sent since or is dead. In the second case it must send.

**Three sieges** announced an alert again minutes after Alertmanager had restarted.

- In 7000037 new nodes could make no strong read for 200 s, and sent only alerts that still fired. They now also send the ends that the record owes.
- In 6000133 and 9000404 every node was dead, paused or without the bucket for about 150 s, and the judge allowed only 120 s. It now also allows a page whose predecessor the restart cut, if nodes have had at most a minute to send since.

**Test.** `TestNoOldEndCutsTheNextEpisode`, and for the rest `TestBugAnEndOnItsWayCutsNoLaterPageOfARival`, which sets the order of the requests, and `TestBugNoNotificationsOfRivalsCross`, which plays those seeds.
