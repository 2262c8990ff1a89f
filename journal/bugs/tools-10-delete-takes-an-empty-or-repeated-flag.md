# tools-10: `pail delete` takes an empty `--tenant` or a repeated `--start`

Status: fixed

**Found by** a model that tested the operator's tools. `--tenant ""`, as an unset variable gives, deleted the rows of the tenant `default`. Of two `--start` flags the last counted.

**Cause.** The command could not tell an empty tenant from none. The rest is [reports-5](reports-5-a-repeated-flag.md).

**Fix.** Every command refuses an empty `--tenant`.

**Test.** `TestAFlagWithOneValueIsRefusedTwice`.

**Cost.** None.
