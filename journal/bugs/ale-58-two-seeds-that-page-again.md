# ALE-58: a slow node's notification can cross its rival's, and page again or cut a page short

Status: partly fixed

[Pages come at least once](../saying-when-blind.md), so the second pages stay. A page that is cut short is now announced again within 10 s.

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

**A lost page.** Once the oracle's nodes waited for senders, siege 6000069 had an episode of 50 s cut after 1.5 s, in 19 of 64 runs. A route with a `group_wait` then pages nobody.
A standby had repeated the earlier episode at 150 s, and had left the group. Its retraction read the record just before the evaluation of 265 s, and had the answer just after it. Retractions wait for no evaluation, and their patience grows to 10 s.
That code was as in format 4, and real nodes waited for senders then too. The test's wait only moved the retraction onto the evaluation.

Now a node reads the record again after each end that it has sent, and announces a later episode that had begun by then. That costs one more get for each round of ends.
And before it retracts or announces anything, it reads once more if an evaluation fell due during its read. The siege needs this second rule, since its judge allows no break in the page.

| Attempt | Crossings that fail, from seed 77000000 |
|---|---|
| Before | 0 of 400 |
| It announces any later episode | 1 of 200. It revived one that had begun 12 s after its end |
| Only one that had begun by then, and it reads twice for that too | 2 of 400. The read had 1 s at first, so the page came 25 s late, in one of them after its episode |
| That read has 10 s | 1 of 400. In 77000296 an end cut a page, which came again after 6 s. The judge rejects that second page. Before, that seed had no crossing |

Siege 6000069 then passed 64 runs of 64. Of 400 sieges from seed 77000000, none failed before or after.
Of 300 crossings from 78000000, 1 failed before and 4 after, all with second pages. Two of the three more also fail before, in 2 runs of 5. In the third, 78000258, a cut page came again after 5 s. So crossings have not become rarer.

That left a loss if the node died or lost the bucket between its end and its read, since the group's own node repeated the alert only after a minute.

**Young alerts are now repeated every 10 s,** for their first minute. An old end is sent within 10 s of its read and has 10 s to arrive, so it lands in that minute unless its node is paused.
The rule does not ask whether an end with the same labels is recent. That would miss a rule that has moved, and an Alertmanager that [restarted unseen](ale-20-a-node-killed-just-after-an-alert-ended.md). Nor does it go by evaluations, since at an interval of a minute the next one may end the alert.
It costs five more requests to each Alertmanager, and five more gets, for each round of new alerts in a group.

| Sweep | Fails before | Fails after |
|---|---|---|
| 150 crossings from seed 81000000 | 1 | 0 |
| 500 crossings from 82000000 | 2 | 3 |
| 150 sieges from 82000000 | 0 | 0 |

All of those failures are second pages. The first attempt also hurried an alert whose end a rival had sent, and so revived it twice in seed 10000038.

**What can still be lost.** The cut lasts until the next repeat, and nothing tells the group's node of it. So if the old end's node cannot mend it, a page is lost in these cases, and no built-in alert says so:

- The route looks at the alert only during the cut, which lasts up to 10 s. That takes a short alert, which ends before the route looks again.
- The group's node cannot read the bucket either. It then repeats alerts only every 5 minutes.
- The old end's node was paused for over a minute, and dies as it wakes. That cut lasts up to a minute.

**What is left to try.** No further repeat closes these, since a request can be held up for any time. To read Alertmanager's list of alerts would show a cut only while it lasts, and each repeat ends it. So a node would have to read before every repeat, and a cut between that read and the repeat would still pass.

**Why crossings stay.** A node's read of the record may be overtaken before its request arrives, and Alertmanager takes no condition. The node sees the same whether a rival has sent since or is dead. In the second case it must send.

**Three sieges** announced an alert again minutes after Alertmanager had restarted.

- In 7000037 new nodes could make no strong read for 200 s, and sent only alerts that still fired. They now also send the ends that the record owes.
- In 6000133 and 9000404 every node was dead, paused or without the bucket for about 150 s, and the judge allowed only 120 s. It now also allows a page whose predecessor the restart cut, if nodes have had at most a minute to send since.

**Test.** `TestNoOldEndCutsTheNextEpisode`, `TestANodeAnnouncesThePageThatItsOldEndHasCut`, `TestAPageThatADeadNodesEndHasCutIsAnnouncedAgain` and `TestSiegesThatOncePagedAgainDoNot`, and for the rest `TestBugAnEndOnItsWayCutsNoLaterPageOfARival`, which sets the order of the requests, and `TestBugNoNotificationsOfRivalsCross`, which plays those seeds.
