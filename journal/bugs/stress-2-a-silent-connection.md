# stress-2, stress-1: one silent connection stopped a node's writes, or its alerts, for a quarter of an hour

Status: fixed

**Found by** a model that tested Pail with faults at the level of packets. 9c8b5b76 has both.

**How it showed.** The packets of one connection to a token service or to Alertmanager were dropped, while new connections worked. Writes stopped for 943 s, and `/ready` still gave 200. Alerts stopped for 949 s, and a firing alert ended.

**Cause.** Both spoke HTTP/2, where a request's timeout resets a stream and leaves its connection in use. Each client was made in a place of its own, so the same fault had been mended twice before, for the bucket and for the Go client, and nowhere else.

**Fix.** The package `outgoing` makes every connection, with HTTP/2's pings and TCP's keep-alives. A silent one is closed after 6 s for alerts and credentials, and after a minute for the importer, the commands and the bucket, whose requests are long or hedged.
HTTP/1 everywhere would have been simpler, but each of a pool's silent connections then costs a request its whole timeout, unless keep-alives find it first.

`/ready` gives 503 once a node has been without valid credentials for 30 s, or is an ingester that alone lacks the bucket. It stays 200 in an outage of the bucket itself, or a balancer would take away the `any` reads of all nodes.

**Tests.** `TestASilentConnectionIsGivenUp`, `TestTheConnectionToASlowServerIsKept`, `TestOnlyOnePackageMakesConnections`, `TestANodeWhoseCredentialsAreRefusedIsNotReady` and `TestAnIngesterThatAloneLacksTheBucketIsNotReady`.

**Cost.** An idle connection to Alertmanager or a token service gets a ping every 3 s, until it is closed as idle.

**Not covered.** Google's library asks the metadata server with a client of its own. That speaks HTTP/1, and has a timeout.
