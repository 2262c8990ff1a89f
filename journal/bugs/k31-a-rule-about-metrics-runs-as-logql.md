# K31: a rule about a service's metrics can run as LogQL

Status: open

**Found by** a review of what the manual and the journal admit.

**How it showed.** `absent_over_time({service_name="shop"}[5m])` paged though the service had samples.

**Cause.** It is valid in both languages, and `service_name` chooses LogQL.

**Attempt.** Such a text was refused as ambiguous. `TestEachExpressionFindsItsLanguage` and `TestAReplayDoesNotFireForRowsThatHaveExpired` failed, since they load rules on logs as the manual says.

**Why no fix is possible.** Two users load this text, for a service that has samples and no logs. One means its silent logs and must be paged, and the other must not. Adding `__name__=~".+"`, or loading it through Mimir's API, makes it PromQL.

**Test.** `TestBugARuleAboutAServicesMetricsIsNotTakenForLogQL`.

**Cost.** None.
