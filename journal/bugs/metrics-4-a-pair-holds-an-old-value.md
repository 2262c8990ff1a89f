# metrics-4: after a failover, a graph holds the dead server's last value

Status: fixed

**Found by** a model that tested metrics.

**How it showed.** Forty minutes after a failover a graph showed 500 for 156.

**Cause.** A lower value was taken for a lagging clock, and the old one was held until the series passed it.

**Fix.** A value is held only if the new server is seen to catch up within two more scrapes.

**Test.** `TestAPairShowsOnlyWhatAServerHasJustWritten`.

**Cost.** Such series are read twice. [Five rules for several senders](../sender-rules.md) has the figures.
