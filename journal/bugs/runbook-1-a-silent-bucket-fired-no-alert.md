# runbook-1: PailBucketFailing never fired when the bucket went silent

Status: fixed

**Found by** a model that followed the runbook with a real Prometheus. 872a33df has it too.

**How it showed.** The bucket took connections and answered nothing. For 5 minutes about 3% of requests counted as failed, and the alert was not even pending.

**Cause.** A request that Pail cancels is no failure, since hedges end so, and nearly every request to a silent bucket is cancelled.

**Fix.** The alert also fires when under a quarter of the requests are answered. With a real Prometheus it fired 222 s after the bucket was paused.

**Test.** deploy: `TestTheBucketsAlertHoldsWhenRequestsGetNoAnswer`.

**Cost.** Operators must load the alerts again.
