# SEC-20: random hostile requests take a node past its memory

Status: open

**How it showed.** Four clients send random queries, writes and rule files of `lab/extreme` to a node of 512 MiB, beside a quiet tenant. In its first run of a minute the node reached 560 MiB.

**Test.** cmd/pail `TestLargeRandomHostileRequestsHarmNeitherTheNodeNorAQuietTenant`, with `-hostile-for` and `-hostile-seed`.

**Seed 78** took the node to about 700 MiB or more in three runs of three. Nine tenths of the heap belonged to about 110 groups of alerting rules that were running at once, each holding
its query's answer and the alerts made from it while it waited for a core to expand templates. No fix was tried for that.
