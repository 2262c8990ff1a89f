# clients-15: through remote read, a histogram that has ended lives on

Status: fixed

**Found by** a model that tested the clients.

**How it showed.** A Prometheus 3 that read from Pail went on showing it.

**Cause.** Its staleness marker came as a float, and Prometheus skips a sample where a series changes its kind.

**Fix.** A marker is sent in the kind of the sample before it. The reply's form was checked, but not with Prometheus 3 itself.

**Test.** `TestRemoteReadEndsAHistogramWithAHistogram`.

**Cost.** None.
