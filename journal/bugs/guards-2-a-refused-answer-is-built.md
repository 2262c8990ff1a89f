# guards-2: a TraceQL answer that was refused for its size is built anyway

Status: fixed

**Found by** a model that tested the limits.

**How it showed.** `{} | by(span:id) | by(.NAME)` with a name of 60 KB, on a trace of 20,000 spans, got its 422 after a node of 1 GiB had taken over 2.4.

**Cause.** A scan encoded what it had found before it looked at its error. The summary that had passed the limit shared one text among all its spansets, and the encoding spelt each out.

**Fix.** Searches, metrics and lists of values all return their error first.

**Test.** `TestAnAnswerThatIsRefusedForItsSizeIsNotBuilt` in internal/traces.

**Cost.** None.
