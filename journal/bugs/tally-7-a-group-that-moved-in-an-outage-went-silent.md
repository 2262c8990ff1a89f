# tally-7: nobody repeated the alerts of a group that moved during an outage

Status: fixed

**Found by** a model that checked clients' records against the promises.

**How it showed.** A node's mark as a slow one lapsed while the bucket was down, and its groups moved back. Their firing alerts were not repeated, and would have expired after 15 minutes. 872a33df gives no such mark for a lack of the bucket.

**Cause.** The old node dropped the alerts as soon as the roster ranked another first, and that one could read no record.

**Fix.** A node leaves a group that has alerts only once a poll that began after the move has reached the bucket. It polls at once.

**Test.** `TestAGroupThatMovesDuringAnOutageHasItsAlertsRepeated`.

**Cost.** Two nodes have such a group for as long as that poll takes. A node that alone lacks the bucket goes on repeating its alerts every 5 minutes, with `pail_doubt`, as in 872a33df.
