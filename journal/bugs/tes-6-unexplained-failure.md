# TES-6: a test failed once, and nobody knows why

Status: unexplained

**Found by** the review of 6aee70d that opened the round of fixes.

One end-to-end test failed once on a crowded machine. Neither its name nor its output was kept, so there is no test to mark.

The suite has since been run once on 32 cores at a load of 100 to 230. Three tests that go by the wall clock failed there for want of time:
`TestRejectedWritesAreInfinitelySlow` and `TestPartsAgeInStepAndOweOnlyTheSignalsThatHaveAPast` in lab/bench, which run against fakes, and `TestLargeIndexOfTracesIsReadInParts`,
whose merges took over its 2 minutes. None of them is in e2e, so they do not explain that failure.

At e118c8c the suite ran on a virtual machine whose host withheld about 60% of its CPU. `TestShortCheck` and `TestShortCheckOfAlerts` of e2e failed, with nodes that did not serve a minute after the last fault, as in TES-7.
So did two tests of lab/bench that go by the wall clock. So starvation can fail an end-to-end test, but nothing shows that the old failure was one of these.
On a later build and the same host those two passed, and `TestLargeRollingRestartsLoseNothing` failed, with a write that had no answer for 20 s. It passed in the one run that followed, beside less load.
c82c954 fails in that way on two busy cores. [One end-to-end test did race](tes-10-tests-that-starved-each-other.md) on a crowded machine, and may have been this one. Starvation is the likely cause, and has not been shown to be the only one.
