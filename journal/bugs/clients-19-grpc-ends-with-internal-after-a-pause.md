# clients-19: after a long pause, gRPC writes end with INTERNAL

Status: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** A node was paused for 185 s amid writes. A Collector that was set never to give up then dropped a third of its lines.

**Cause.** Go resets a stream with INTERNAL_ERROR when its write deadline passes, and that ran from the start of the request.

**Fix.** A write's deadline for its reply begins with the reply. All its earlier waits have limits of their own, which end in a refusal that senders retry.

**Test.** internal/api: `TestALongPauseAmidAWriteDoesNotResetItsStream`.

**Cost.** None.
