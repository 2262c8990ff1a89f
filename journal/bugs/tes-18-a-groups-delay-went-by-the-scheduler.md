# TES-18: the delay of a group of requests went by the scheduler

Status: fixed

**Found by** the gate. Under the race detector, `TestCopiesCutTheTailWhetherOrNotTheStoreDelaysThemTogether` had a p99 of 151 ms against its limit of 150, in virtual time and with a fixed seed.

**Cause.** In the profile `together`, a group of requests took its delay from the key of the one that came first. Two copies start at one moment, so the scheduler chose the sample. In 112 runs each, the p99 went from 142 to 151 ms, and the test failed 3 times. At 872a33df it failed 5 times.

**Fix.** A group's delay comes from the seed, its folder and when it began. The distribution is the same, but the seed now gives another sample, whose p99 is 137 ms. So the limit is now 141 ms, as far above that as 150 was above the old median.

**Test.** That test. All of 72 runs under the race detector gave 137 ms, and a p50 of 58 as before. A second reader accepted the change, and noted that one sample is a weak ground for the limit: any change in the client's timing draws another. Several seeds were not measured.

**Cost.** In real time, that profile's delays no longer repeat from run to run.
