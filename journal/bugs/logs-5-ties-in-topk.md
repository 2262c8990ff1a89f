# logs-5: ties in LogQL's topk go the wrong way

Status: fixed

**Found by** a model that tested logs and traces.

**How it showed.** With a=1, b=1 and c=2, `topk(2, X)` gave a and c, but `topk by (service_name) (2, X)` gave b and c.

**Cause.** Only a plain `topk` right above a scan broke ties by labels. All others were left to Prometheus's engine.

**Fix.** The same code now chooses for each group of every `topk` and `bottomk`.

**Test.** internal/logs/logql/testdata/operators.test.

**Cost.** None.
