# samples-10: a query over short-lived OTLP processes takes a minute

Status: fixed

**Found by** a model that tested the fixes to metrics. No release had it.

**How it showed.** Eight processes a second each sent one delta. An instant query took 52 s, and 0.2 s at 872a33df.

**Cause.** Each sender was compared with all before it, and the margin brought thirteen times as many.

**Fix.** A sender is compared only with those that it could have met.

**Test.** `TestManyShortLivedSendersAreComparedOnlyWithTheirNeighbours`.

**Cost.** If such a series has several scopes, all pairs of its senders are still compared, so the margin still costs that much there.
