# shippers-5: one overlap of two senders changes a graph's steps far from it

Status: limit

**Found by** a model that tested senders and connectors. 872a33df has it too.

**How it showed.** A process with a fixed `service.instance.id` restarted cleanly, and an hour later with 10 s of overlap. Just after the first restart, an `increase` was 789 as an instant query, and 0 in a graph of both.
`memory / memory offset 30m` had a hole of 30 minutes in the graph alone.

**Cause.** A sender that meets another anywhere in a selector's span has its label for the whole span. That parts it from the senders that it only followed.

**Attempt.** Only the points within five minutes of the overlap were labelled. The series then changes its labels in the middle of a process's life.
A burst of 500 at that seam had an `increase` of 0 in a graph, and the ratio still had a hole. So it was not kept.

**What Pail says.** Every answer that tells senders apart by `otel_sender_id`, without being asked to, warns that they share an instance. The numbers are unchanged.

**Test.** `TestBugAnOverlapOfTwoSendersChangesNoStepFarFromIt`.
