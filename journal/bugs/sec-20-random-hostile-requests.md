# SEC-20: random hostile requests take a node past its memory

Status: open

**How it showed.** Four clients send random queries, writes and rule files of `lab/extreme` to a node of 512 MiB, beside a quiet tenant. In its first run of a minute the node reached 560 MiB.

**Test.** cmd/pail `TestLargeRandomHostileRequestsHarmNeitherTheNodeNorAQuietTenant`, with `-hostile-for` and `-hostile-seed`.
