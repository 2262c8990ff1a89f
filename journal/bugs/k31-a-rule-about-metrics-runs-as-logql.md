# K31: a rule about a service's metrics can run as LogQL

Status: fixed

**Found by** a review of what the manual and the journal admit.

**How it showed.** `absent_over_time({service_name="shop"}[5m])` paged though the service had samples.

**Cause.** It is valid in both languages, and `service_name` chooses LogQL.

**Fix.** Nothing in the text tells what its author means, so Pail no longer guesses. Loading refuses it, and names the three ways to say which: `__name__=~".+"`, `|= ""`, and `--logql` or `?language=logql`. Mimir's and Loki's APIs name a language as before.
A stored text of that kind has always been LogQL, and stays so. That is why the flag can only name LogQL: to name PromQL, each stored file and earlier text would need a field for it.

**Attempt.** The same refusal was once tried and dropped, since the manual's own way to write a rule on logs then failed. The flag is what makes it cheap to follow.

**Test.** `TestARuleThatMayMeanEitherLanguageIsRefusedUnlessItIsStored`.

**Cost.** A file with a rule such as `count_over_time({service_name="shop"}[5m])` needs the flag when it is next loaded. A stored rule that was meant for metrics runs as LogQL until then.
