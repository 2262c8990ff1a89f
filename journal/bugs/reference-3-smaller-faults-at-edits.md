# reference-3: a moved alert was not repeated, and two false late alerts

Status: fixed

**Found by** the comparison with a plain reference, in `internal/rules/oracle`.

**How it showed.** An alert of LogQL that moved into a slow group went unrepeated until that was evaluated. A rule with `keep_firing_for` paged just after a deletion's gap. A rule that had left a paused group was evaluated there again.

**Cause.** The heir took over as of a time before the edit, since it waits for lines. The gap did not round the timer up. A later edit added a seam for all rules of the earlier text.

**Fix.** The heir goes by the present, the gap is an interval longer, and a seam has only the rules that are still there.

**Test.** `TestBakeriesThatOnceDisagreedAgree`.

**Cost.** None.
