# rules-4: an ended alert paged again when a second OTLP sender started

Status: fixed

**Found by** a model that tested rules and alerts.

**How it showed.** Seconds after a healthy second pod began, the resolved alert paged with `otel_sender_id`.

**Cause.** A replay takes the steps of a range query for evaluations, and such a query labels every step if senders meet at any.

**Fix.** An answer with a label that tells senders apart is not used for several times. Each is then asked for alone.

**Test.** `TestASecondSenderPagesNoEndedAlertAgain`.

**Cost.** While its senders collide, a rule's replays make a query for each evaluation.
