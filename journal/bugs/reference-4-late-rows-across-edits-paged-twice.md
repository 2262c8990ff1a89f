# reference-4: late rows across an edit paged twice, or not at all

Status: fixed

**Found by** the comparison with a plain reference, with new seeds and a narrower judge.

**How it showed.** Each in about one of 500 worlds:

- Both parts of a split paged for one late cause, if the split rule had left its group.
- A late cause paged again for its rest, after a move or in a namesake that was behind.
- A late alert was dropped if its rule had moved to a slow group after a deletion.
- The pending series of a rule's copy was never ended.
- A rule with `for` and a long interval paged for late rows an interval later than it had to.
- After a change of interval, late rows paged again, or did not make a page longer.
- After an outage, a split left an alert with the wrong rule, whose repeats paged again. And a group that came back waited for senders once more.
- A rule that left its group and came back within minutes of a split took its share again, or hid what it had handed over.

**Cause.** Replays looked at one stint, or at one rule's divisions, at a time. A deletion's gap was widened by the interval of the present group.

**Fix.** They ask all divisions of a rule's ancestors, go on past a move that cuts an episode, and keep an end back until a rule that is behind has reached it. A gap and a late episode go by the interval of their own time. A pending alert that a replay shows to be due fires at once. A division waits for senders if some alert is given by nobody, and a wait is renewed only by a node that has just started.

**Test.** `TestBakeriesThatOnceDisagreedAgree`.

**Cost.** Some more replays in the minutes after an edit.
