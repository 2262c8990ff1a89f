# TES-6: a test failed once, and nobody knows why

Status: unexplained

One end-to-end test failed once on a crowded machine. Neither its name nor its output was kept, so there is no test to mark.

The suite has since been run once on 32 cores at a load of 100 to 230. Three tests that go by the wall clock failed there for want of time:
`TestRejectedWritesAreInfinitelySlow` and `TestPartsAgeInStepAndOweOnlyTheSignalsThatHaveAPast` in lab/bench, which run against fakes, and `TestLargeIndexOfTracesIsReadInParts`,
whose merges took over its 2 minutes. None of them is in e2e, so they do not explain that failure.
