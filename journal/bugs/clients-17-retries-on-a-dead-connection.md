# clients-17: behind a balancer, the Go client sends every retry to a frozen node

Status: fixed

**Found by** a model that tested the clients and connectors. Over TLS it made one connection, and gave up beside a healthy node.

**Cause.** HTTP/2 keeps a connection when a request on it is given up.

**Fix.** The default client speaks HTTP/1, which closes it. That needs no timer, as a health check by pings would.

**Test.** `TestAnAttemptThatIsGivenUpTakesItsConnectionAlong`.

**Cost.** One connection for each call under way.
