# reference-5: the last repeat before a delayed end was left out

Status: fixed

**Found by** the comparison with a plain reference.

**How it showed.** A firing alert was not repeated for up to 90 s, though a repeat is promised every minute.

**Cause.** No repeat was sent in the last 30 s before an end, lest it cross a rival's.

**Fix.** That repeat comes early, 30 s before the end. If the end is nearer, it is sent at once, unless under 5 s are left.

**Test.** `TestPagesAgreeWithTheReference`, whose judge allowed 90 s.

**Cost.** At most one more request for each such end.
