# What each tester found after 872a33df

Each tester was a model that had written none of the code, and that showed its finds on real processes. Their pages are in [bugs](bugs/README.md).

| Ids | Part | Minutes | Finds | Caused by a fix |
|---|---|---|---|---|
| record | A record of clients' requests against the promises, with TLS, limits and up to 36 nodes | 49 | 6 | |
| tools | Restores, deletions and retention together, and a full disk | 48 | 15 | |
| senders | Pairs, OTLP senders and published rule sets | 32 | 12 | |
| import | The fixes of the import, the client, the page and the merge planner | 21 | 13 | 7 |
| restore | The fixes of repair and deletion | 25 | 6 | 5 |
| alerts | The fixes of rules | 27 | 8 | 4 |
| cluster | The fixes of the cluster and of access, and a rolling upgrade | 28 | 7 | 6 |
| samples | The fixes of metrics | 30 | 11 | 11 |
| lines | The fixes of logs and traces | 25 | 7 | 7 |
| again | The second fixes of repair and rules | 28 | 7 | 5 |
| ledger | A record of clients' requests against the promises, with rolling upgrades | 57 | 2 | 1 |
| keeper | Wrong clocks, restores with versions and on other clouds' emulators, and an upgrade with rules and deletions | 59 | 10 | 2 |
| shippers | Prometheus 3, vmagent and Node.js senders, and the second fixes of metrics, logs and the import | 55 | 12 | 1 |
| series | The third fixes of metrics, and those of the series limit | 31 | 9 | 5 |
| copies, across | The third fixes of logs, traces and the page | 33 | 7 | 2 |
| lifts | The fixes of restores across a lift | 27 | 4 | 3 |
| pages | The fixes of rules that the plain reference led to | 28 | 4 | 4 |
| doors | The fixes of access and readiness, in a rolling upgrade | 20 | 5 | 2 |
| mends | The fixes of series and copies | 25 | 5 | 3 |

Of the 93 finds by testers of fixes, 64 came from the fixes themselves, though each of those had passed its script and a new test. Many were a new guess, such as whose a sample is or which history should win.
Others showed only beside a node of 872a33df. The fixes of pages, mends and doors-3 have had no tester of their own yet.

Neither record checked every promise. The first checked 76, and the second left out most from P122 on.
The testers of fixes also read the changes to their parts' tests, and found three that were looser, which were put back. They disputed about twenty of the arguments that no fix is possible.
