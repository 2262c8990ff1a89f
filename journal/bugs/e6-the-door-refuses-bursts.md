# E6: the door refuses half of a burst, and lets a new one in after a lull

Status: partly fixed

**Found by** a model that ran the earlier forms of changed tests.

**How it showed.** Of 2,000 short reads over 2 s, about 1,000 were refused. With long and short reads by turns, one door answered 600 long ones beside 1,830 short ones. Right after an overload had run dry, a new one of 2.5 s was let in whole.

**Cause.** In an overload the newest request went first, and that was of the kind that comes just as a place is freed.

**Fix.** One of the four newest goes first, if it came within 20 ms of the last.
Without that bound, a door with few requests let in some that had waited for a second. The replacement of all query nodes among 48 then ended with a p99 of over 600 ms in 4 of 12 seeds, against none of 12 before.
With the bound, three of those four were run again: two have about 300 ms, and one still misses its target, as [some seeds do](tes-15-two-scenarios-miss-their-targets.md).

**What is left.** The burst is 10 s of work for the node. While it arrives it cannot be told from a lasting overload, which must be refused within 3 s.
The second overload is 5 s of work, so no read of it waits for 3 s. Keeping the limit for a second after a lull mended that at thirty doors but not at one, and was undone.

**Attempt.** For the burst, a read was let in after its 3 s, and not refused, if its tenant had sent nothing for a second. All 2,000 were then answered.
But clients that wait for their replies send nothing either. On cores that other processes want too, thirty doors then answered 51 long reads in time, where `TestLongReadsEndInTimeOnCoresThatOtherProcessesWantToo` wants over 100.
For the lull, the limit was kept until 3 s after the last refusal. That too mended it at thirty doors and not at one. Neither was kept.

**Test.** internal/sched: `TestLongAndShortReadsThatComeByTurnsAreBothAnswered`. For the rest, `TestBugABurstOfShortReadsThatLastsTwoSecondsIsLetInWhole` and `TestBugALullInAnOverloadOfLongReadsStartsNoBurst`.

**Cost.** The requests that are answered in an overload have waited up to 20 ms longer.
