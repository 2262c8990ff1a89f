# reports-5: only the last of a repeated flag counts

Status: fixed

**Found by** a model that tried what users of similar systems have reported. `pail import` with two `--match` flags imported the second, and exited 0.

**Cause.** The parser keeps the last value of a flag that is no list.

**Fix.** Every command refuses that, except `pail serve`. Scripts and wrappers override a node's settings by appending their own, so there the last counts.

**Test.** `TestAFlagWithOneValueIsRefusedTwice`.

**Cost.** A script that repeats such a flag must drop the earlier one.
