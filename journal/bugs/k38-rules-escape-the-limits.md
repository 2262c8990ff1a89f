# K38: a tenant can store past its limits

Status: open

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** A tenant with a limit of 10 series has 20 once a rule records them. Metadata that is sent alone, and further OTLP senders of one series, take no place either.

**Cause.** Only clients' samples are judged by the keeper.

**Why no fix is possible** for what rules record. P274 calls the limit exact, and P347 says that what rules write is not charged to it. With 10 series, a limit of 10 and a rule that records 10 more, one of them must yield.
P347 stands, since refusing those series would let a flood silence the alerts that read them, against P7.
Lone metadata and further OTLP senders are not series of their own in any answer but where senders collide. Only `--rate` bounds them, and no attempt was made to count them.

**Test.** lab/sim: `TestBugWhatRulesRecordCountsAgainstTheSeriesLimit`.
