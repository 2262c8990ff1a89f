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

Of the 59 finds in fixed code, 45 came from the fixes themselves, though each of those had passed its script and a new test. Many were a new guess, such as whose a sample is or which history should win.
The second fixes of the import, the page, the cluster, metrics and logs have had no tester of their own yet, nor have the third of repair and rules.

The record checked 76 of the promises, 24 of them in part. The testers of fixes also read the changes to their parts' tests, and found one that was looser, which was put back.
