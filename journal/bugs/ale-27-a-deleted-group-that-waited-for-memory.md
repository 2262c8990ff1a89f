# ALE-27: a deleted group that waited for memory lost its last alerts

Status: fixed

**Found by** a check by hand at c2d561d, in which a real node had thousands of groups deleted.

**How it showed.** A node with 256 MiB and a healthy store had 4,000 groups deleted at once, and counted 9 evaluations as missed. In a test, quick groups that were deleted beside slow ones sent none of the alerts that they owed unless they came first.

**Cause.** The wait for a pass's memory counted towards the 30 s that a deleted group may work. After a longer wait it made no evaluation at all.

**Fix.** Waiting leaves each group 3 s of work. It still uses up the rest, or slow deleted groups would each keep the tenant's room for 30 s.

**Test.** `TestADeletedGroupThatWaitsForMemoryLosesNoAlert`, which failed before. The real node was not run again.

**Cost.** Each slow deleted group can keep its place 3 s longer.
