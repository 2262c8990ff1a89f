# reference-4: late rows across an edit paged twice, or not at all

Status: fixed

**Found by** the comparison with a plain reference, with new seeds and a narrower judge.

**How it showed.** Each in about one of 500 worlds:

- Both parts of a split paged for one late cause, if the split rule had left its group.
- A late cause paged again for its rest, after a move or in a namesake that was behind.
- A late alert was dropped if its rule had moved to a slow group after a deletion.
- The pending series of a rule's copy was never ended.
- A rule with `for` and a long interval paged for late rows an interval later than it had to.

**Cause.** Replays looked at one stint, or at one rule's divisions, at a time. A deletion's gap was widened by the interval of the present group.

**Fix.** They ask all divisions of a rule's ancestors, go on past a move that cuts an episode, and keep an end back until a rule that is behind has reached it. A gap goes by the interval of its own time.

**Test.** `TestBakeriesThatOnceDisagreedAgree`.

**Cost.** Some more replays in the minutes after an edit.
