# runbook-6: an outage of puts between two evaluations paged for the rows that it held up

Status: fixed

**Found by** a model that tested the runbook.

**How it showed.** The bucket refused puts for 45 s and served reads. An alert on absent samples paged 4 s afterwards.

**Cause.** Only the rules' own calls were signs of an outage, and no group was due.

**Fix.** So are 10 s without a new checkpoint, unless the node has committed meanwhile.

It is an outage too if every ingester refuses all clients, because it cannot read the credentials ([waits-5](waits-5-nodes-that-refuse-all-clients.md)).

**Test.** `TestAnOutageOfPutsBetweenTwoEvaluationsStartsNoAlert` and `TestANodeThatRefusesAllWritesStartsNoAlertForThem`.

**Cost.** A slow change of leader can make such rules wait once, for up to 50 s.
