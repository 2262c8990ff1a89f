# logs-9: the dependency graph shows a call that never was

Status: fixed

**Found by** a model that tested logs and traces.

**How it showed.** A client and its server shared a span id, as in Zipkin, and the server's clock was 2 ms behind. The server's own calls were shown as its client's.

**Cause.** Of the spans that have a parent's id, the one that started last was taken for the server.

**Fix.** A span whose kind is server or consumer is preferred.

**Test.** internal/api/tempo/testdata/namesakes.test.

**Cost.** A query that evaluates whole traces reads one more small column.
