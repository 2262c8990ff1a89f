# K66: under overload, the benchmark once counted 184 wrong answers, and leaves others undecided

Status: unexplained

**Found by** a model that ran b2bf69e on uneven machines, overloaded, with 36 operations given up. The run's details were not kept. In another run, of the whole fleet, 877 answers were undecided.

**What was tried.** Fourteen runs of 30 s, each with three generators, 24 ingesters and 9 query nodes on five busy cores, at scales of 0.02 to 0.06.
Some ingesters were stopped for 70 to 95% of the time. Two runs also slowed query nodes and replaced one, and two starved the generators.

| Build | Runs | That gave up operations | Given up | Answers checked | Wrong | Doubted, then cleared | Undecided |
|---|---|---|---|---|---|---|---|
| b2bf69e | 8 | 6 | 35,469 | 28,242 | 0 | 2,519 | 30 |
| 37685c83, and once a later one | 6 | 5 | 34,695 | 27,757 | 0 | 2,239 | 36 |

**The undecided answers.** A generator presumes that the others' writes were acknowledged within 4 s, and doubts an answer that lacks one. Without `--answers-mb` it does not keep the answer, so the merge cannot judge it if any of those writes was late.
All 66 came from runs without that flag. The ten runs with it left none undecided and finished their audits, and each doubted answer lacked only writes that it was not yet owed. The 877 were not kept, so they cannot be judged now.

**The 184.** They did not come again, so we cannot say whether Pail or the checker was wrong. We read the checker's bounds, its doubts and its merge for a way to blame a right answer, and found none.
One run of another test has since shown such a way outside the checker. The benchmark believes whoever answers at a node's address, and [counted 2,343 wrong answers](recovery-3-a-long-backlog-keeps-reads-out.md) while none of its query nodes was running. Whether a second cluster answered in the run of the 184 cannot be told now.
