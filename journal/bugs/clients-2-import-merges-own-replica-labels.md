# clients-2, reports-3: `--replica-label` merges series that have their own label of that name

Status: fixed

**Found by** a model that tested the clients and connectors, and by one that tried what users of similar systems have reported. Three series with `replica="db-1"` to `"db-3"` were imported as one.

**Cause.** The label was renamed after own and external labels had been joined.

**Fix.** `Selection.name` gets them apart, from blocks and from remote read. A reply to remote read does not say which labels are external. But Prometheus tries a regular expression before it adds them, so the import asks apart for the series with and without a value of their own.
That also lets `--label NAME=` leave an external label out. A store that both servers wrote to has only one label of that name, and nothing there tells the two meanings apart.

**Test.** `TestASeriesKeepsItsOwnLabelOfTheReplicaLabelsName` and `TestRemoteReadAndBlocksImportTheSame`.

**Cost.** One more request for each label that the flags name. Each of those that is external doubles a window's requests, but not its bytes.
