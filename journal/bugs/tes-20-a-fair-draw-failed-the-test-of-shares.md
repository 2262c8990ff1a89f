# TES-20: a fair draw failed the test of each node's share of the rule groups

Status: fixed

**Found by** CI. In `TestOnlyTheGroupsOfANodeThatLeavesMove`, one of six nodes had 1,321 of 6,000 groups.

**Cause.** The nodes' ids were not seeded, and each share had to be within 250 of 1,000. But groups are placed by the bundle, of which there are 960. In 10,000 draws the shares' standard deviation was 78, as it is for a fair hash, and 74 draws failed.

**Fix.** The test takes 100 seeded clusters. In each, only the groups of the node that leaves may move, and over all of them the deviation must be under 90.

**Test.** That test.

**Cost.** None. The product is unchanged.
