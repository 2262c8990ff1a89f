# K38: a tenant can store past its limits

Status: open

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** A tenant with a limit of 10 series has 20 once a rule records them. Metadata that is sent alone, and further OTLP senders of one series, take no place either.

**Cause.** Only clients' samples are judged by the keeper.

**Fix.** None was tried. Refusing what rules record would let a flood silence their alerts.

**Test.** lab/sim: `TestBugWhatRulesRecordCountsAgainstTheSeriesLimit`.
