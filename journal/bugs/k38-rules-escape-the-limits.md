# K38: a tenant can store past its limits

Status: limit

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** A tenant with a limit of 10 series has 20 once a rule records them. Metadata that is sent alone, and further OTLP senders of one series, take no place either.

**Cause.** Only clients' samples are judged by the keeper.

**Attempt.** What rules write was sent through the keeper, as a client's write is. The marked test passed. But for a tenant at its limit the recorded series were dropped, and an alert on them in another group stayed `inactive` and healthy. Without the change it fires.

**Why no fix is possible** for what rules record. Take a limit of 10, 10 series of clients, and a rule that records 10 more. To drop or refuse the rule's series charges them to the limit, against P347. To drop the clients' takes their places, against P97. To keep all gives 20, against P274.
P347 stands, since otherwise a flood would silence alerts, against P7. An allowance of their own would bound the rules' series, but still give over 10. They have such a bound, which does not depend on the tenant's limit: about 130,000 for each GiB of a query node.
Lone metadata and further OTLP senders are not series of their own in any answer but where senders collide. Only `--rate` bounds them, and no attempt was made to count them.

**Test.** lab/sim: `TestBugWhatRulesRecordCountsAgainstTheSeriesLimit`.
