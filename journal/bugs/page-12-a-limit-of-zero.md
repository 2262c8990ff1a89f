# page-12: `pail logs --limit 0` prints 100 lines

Status: fixed

**Found by** a model, as a lead while testing.

**How it showed.** The command printed the last 100 lines. `pail traces` took 0 for its default too.

**Cause.** They passed the limit on, and a node reads 0 as absent.

**Fix.** Both refuse a limit below 1.

**Test.** `TestReadCommands` in cmd/pail.

**Cost.** None.
