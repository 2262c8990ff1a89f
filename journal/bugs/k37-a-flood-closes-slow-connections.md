# K37: a flood of connections gets others' slow ones closed

Status: limit

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** Beside a thousand new connections a second, one that has not yet sent its request is closed. Wrong secrets are not slowed either.

**Cause.** Until a connection has shown a credential, nothing tells it from the flood's, and the oldest goes first.

**Why no fix is possible.** A flood opens a thousand silent connections a second, and P278 gives each 10 s for its headers. That is more than a small node has memory or files for, and P98 wants its limits held. So it must close some, or not accept them.
In one history the first of them is a real client, which speaks after 9 s. In another the last is. Until then the node has seen the same, addresses too if it is behind a proxy. Whichever it gives up is the client in some history.
Not to accept is worse: clients and peers that would speak at once then queue behind the flood, which holds each place for 10 s. To spare the oldest would pass the test, and only for a client that came before the flood.
No promise is about slowing wrong secrets, of which Pail's own have 130 random bits.

**Test.** internal/sched: `TestBugAFloodOfStrangersClosesNoConnectionThatIsSlowToSendItsFirstRequest`.
