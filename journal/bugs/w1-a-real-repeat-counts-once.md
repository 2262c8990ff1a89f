# W1: a real repeat of a line counts once if it looks like one that was sent again

Status: limit

**Found by** reading the manual, which admitted it. A model that tested the core showed it on a real node (core-11). It is also the half of K12 that is about logs.

**How it shows.** Two Loki pushes without keys have a line of the same stream, nanosecond, text and metadata, and it shows once. So do two whole log writes that are equal.

**Cause.** That is how a retry, and [a line that a shipper sends again](../lines-sent-again.md), are known.

**Why no fix is possible.** These two histories send the same two pushes, each with `12:00:00.000000001 paid`:

1. One process logs the line, and its shipper restarts and sends it again.
2. Two processes with the same labels log it in the same nanosecond.

The first needs one line and the second two. The first happens at every restart of a shipper, and the second takes a coincidence or a clock with a fixed odd fraction. A label for each process, or an `Idempotency-Key` for each write, tells them apart.

**Test.** `TestBugARealRepeatInAnotherPushIsKept` in internal/logs.
