# seconds-6: three workers that begin together are taken for a sender whose start is fixed

Status: fixed

**Found by** a model that tested the second fixes of metrics.

**How it shows.** They have equal resources, one start and two intervals. `irate` is empty after their first export, where 872a33df is right. An `increase` over their first exports is 1,170 for 900, where 872a33df gives 1,050.

**Cause.** `forgetFixedStarts` asks whether another delta goes on from the shorter only if just two share a start. It came with a fix after e9a7d868.

**Fix.** It asks that of any number. As many deltas must begin where the shortest ends as end there, so a worker on the same clock hides no sender whose start is fixed.
Until the second export of the quickest worker has come, deltas with one start and several ends still look like those of such a sender, as they do to 872a33df.

**Test.** `TestThreeWorkersThatBeginTogetherHaveNoFixedStart`. `TestASenderWhoseStartIsFixedIsNoticedBesideAWorkerOnItsClock` guards the other side.

**Cost.** None.
