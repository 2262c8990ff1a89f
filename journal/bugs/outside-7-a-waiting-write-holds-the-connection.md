# outside-7: a refused tenant's writes hold up another's on one HTTP/2 connection

Status: fixed

**Found by** a model that tested Pail against mocks of outside services.

**How it showed.** Beside a tenant that was being refused, another's write of 1 MB took 7 to 8 s on their shared connection, and 0.1 s on its own.

**Cause.** A write waited for room, or at the door, before its body was read. That body filled the connection's window.

**Fix.** Over HTTP/2 the body of a write that waits is read meanwhile, into its tenant's memory, [if another tenant has a request on the connection](relays-1-waiting-writes-were-read-in-vain.md). If there is none, the body is dropped and the write gets 503.
A smaller window for each stream would only need more waiting writes to fill the connection's, and would slow distant senders.

**Test.** internal/api: `TestAWriteThatWaitsLeavesNoBodyInTheWindowOfItsConnection`.

**Cost.** Such a body is held while it waits, and is copied once more.
