# K37: a flood of connections gets others' slow ones closed

Status: open

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** Beside a thousand new connections a second, one that has not yet sent its request is closed. Wrong secrets are not slowed either.

**Cause.** Until a connection has shown a credential, nothing tells it from the flood's, and the oldest goes first.

**Fix.** None was tried. A limit for each address would not help behind a proxy.

**Test.** internal/sched: `TestBugAFloodOfStrangersClosesNoConnectionThatIsSlowToSendItsFirstRequest`.
