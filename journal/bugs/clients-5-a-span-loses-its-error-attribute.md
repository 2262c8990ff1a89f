# clients-5: `pail trace --json` loses an attribute named `error`

Status: fixed

**Found by** a model that tested the clients and connectors. `error="connection refused"` came out as `true`.

**Cause.** Jaeger's list of tags went into a map, where the tag for the status replaced the attribute.

**Fix.** A later tag whose name is taken gets a number, as in `error_2`. That holds for any name.

**Test.** `TestASpanKeepsAnAttributeWithTheNameOfATag`.

**Cost.** None.
