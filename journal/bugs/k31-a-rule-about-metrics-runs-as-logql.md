# K31: a rule about a service's metrics can run as LogQL

Status: open

**Found by** a review of what the manual and the journal admit.

**How it showed.** `absent_over_time({service_name="shop"}[5m])` paged though the service had samples.

**Cause.** It is valid in both languages, and `service_name` chooses LogQL.

**Why it stays.** This is a choice, and no proof that it cannot be fixed. Two users load this text, for a service that has samples and no logs. One means its silent logs and must be paged, and the other must not. To refuse the text would refuse the first, who follows the manual. Adding `__name__=~".+"`, or loading it through Mimir's API, makes it PromQL.

**Test.** `TestBugARuleAboutAServicesMetricsIsNotTakenForLogQL`.

**Cost.** None.
