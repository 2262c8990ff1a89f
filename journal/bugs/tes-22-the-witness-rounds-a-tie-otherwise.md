# TES-22: the witness took a right `rate` for a wrong one

Status: fixed

**Found by** the witness's suite with new seeds. Seed 321104 had four graphs with one step that was 3% too high.

**Cause.** The window's first sample lay 27 s from its start, and 12 samples spanned 270 s. That is just 1.1 mean gaps, where `rate` stops extrapolating.
Prometheus computes in seconds and gets 27.000000000000004, as Pail does. The witness computed in milliseconds, and got 27,000.
The samples were inferred from the run's story. They give the share of one pod in the difference, 0.0098182, to all its digits.

**Fix.** The witness computes in seconds. Its tolerance is the same.

**Test.** `TestARateRoundsATieAsPrometheusDoes` in lab/witness, seen to fail without the fix.

**Cost.** None.
