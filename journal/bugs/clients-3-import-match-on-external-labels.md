# clients-3, reports-6: by remote read, `--match` imports the wrong part

Status: fixed

**Found by** a model that tested the clients and connectors, and by one that tried what users of similar systems have reported. From a server with the external label `cluster=east`, `cluster=~"east|west"` brought nothing and `cluster!="east"` everything.

**Cause.** The matchers were left to the source, which tries only `=` on its external labels, and knows nothing of `--label`.

**Fix.** `Selection.name` selects for both kinds of source. The source gets only the matchers on labels that it does not add.

**Test.** `TestRemoteReadAndBlocksImportTheSame`, on 300 random selections.

**Cost.** One more request for each label that `--match` names.
