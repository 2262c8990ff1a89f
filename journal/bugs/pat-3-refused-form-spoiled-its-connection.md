# PAT-3: after one refused query, every request on the same connection got 503

Status: fixed

**Found by** the generator of hostile requests, with seed 77.

**How it showed.** Beside random hostile requests with seed 77, a quiet tenant's write and both its queries got 503 with "context canceled". The clients shared their connections, as they do behind a proxy.

**Cause.** When there was no memory for a form, its read deadline was set to the present, so that the refusal would not wait for the rest of the body. If that was at the body's last bytes, `net/http` was already watching
the connection for the client's leaving. It took the deadline for that and cancelled the connection's context, but kept the connection open. So every later request on it began cancelled, whoever sent it.

**Fix.** The deadline is set only while some of the body is still to come.

**Test.** internal/api `TestARefusedFormDoesNotCancelTheNextRequestsOnItsConnection`.

**Cost.** None.
