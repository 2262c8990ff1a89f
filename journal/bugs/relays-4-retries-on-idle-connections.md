# relays-4: behind a balancer, the Go client spends its retries on idle connections to a frozen node

Status: fixed

**Found by** a model that tested the clients and connectors, on real processes. After eight writes at once their node froze. The next write gave up after 81 s, though each new connection reached a healthy node.

**Cause.** The fix of [import-11](import-11-a-shared-client-keeps-reconnecting.md) keeps every idle connection, and an attempt that hung closed only its own. No release had that.

**Fix.** An attempt that hangs closes the idle connections too.

**Test.** `TestAnAttemptThatHangsTakesTheIdleConnectionsAlong` in client, seen to fail without the fix. The tester's script passes.

**Cost.** Connections to healthy nodes are then made anew.
