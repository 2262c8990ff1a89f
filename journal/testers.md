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
| audit | A record of clients' requests against the promises, with splits, purges, retention and limits under faults | 57 | 6 | |
| runbook | The runbook and its alerts, doctor, an upgrade through all formats, and outages with a real Alertmanager | 57 | 10 | 2 |
| connect | The SDKs for Java and Python, Micrometer, Loki4j, SQL, `Follow`, and the import from another Pail | 55 | 6 | 2 |
| weights | The fixes of deltas, the import, live tails and the chart | 21 | 5 | 5 |
| windows | The fixes of repair, expiry and `file://` | 26 | 5 | 4 |
| places | The fixes of the series limit, access and the cluster | 28 | 5 | 4 |
| waits | The fixes of outages, edits and upgrades of rules | 33 | 6 | 4 |
| seconds | The fixes of what weights, windows and places had found | 18 | 6 | 5 |
| tally | A record of clients' requests against the promises, with partitions of up to 36 nodes | 54 | 7 | 1 |
| relays | The Collector, Prometheus and syslog-ng under faults, HTTP/2 under overload, and the Go client | 57 | 5 | 5 |
| drills | An upgrade, a rollback and a second upgrade under load, torn backups, faulty links and the shipped alerts | 56 | 7 | 1 |
| bounds | The fixes of the wait for senders, and of edits | 34 | 4 | 3 |
| links | The fixes of repair and of the bucket's client | 30 | 5 | 2 |
| sides | The fixes of deltas, tails, partitions and the series limit | 29 | 5 | 2 |
| lasts | The fixes of what bounds, links and sides had found | 22 | 2 | 2 |
| inputs | Format 5's rejections, names and lists of parameters across an upgrade, deltas and long steps beside 9c8b5b76, and the page | 25 | 3 | 3 |
| listings, withheld | The fixes of listings, 409s, jumps of the clocks, readiness and buffered writes at a lift, and the marks | 30 | 7 | 3 |
| fifth | Upgrades to format 5 under load with kills, lifts beside a live tail, the default limits with 600 tenants, and SQL over old and new blocks | 30 | 6 | 6 |
| blind | The built-in alert with a real Alertmanager behind proxies, kills, outages and an upgrade, and its three judges | 35 | 5 | 4 |
| backups | Backups, restores and salvages under faults, on MinIO and across clouds, with rollbacks, wrong clocks and a slow link | 50 | 7 | 1 |
| witness | A record of clients' requests under faults, with deletions, lifts, alerts, rollbacks and an upgrade. [Its finds](outside-checks.md#runs-since-9c8b5b76) were in the witness and the manual | 30 | 0 | 0 |
| rival | The fix of pages that an old end has cut, beside its parent, with a bucket that is down, hung or slow. No notifications of two real nodes crossed | 15 | 0 | 0 |
| fifth-3 | Live tails across lifts, on two real nodes with kills, merges, retries and resumed cursors, and on stores of three old releases: 6 histories with 52 lifts, and 54,000 lines in pages while another tenant made 88 deletions. Two of four planted faults passed the tests. A new seed now catches one | 30 | 0 | 0 |
| twr | The tick, the shared probe and hand-overs by turns: other servers behind a probed address, damaged records, faults in an idle cluster, floods onto idle nodes, and narrow links. Five of 18 planted faults passed the tests, and four of those no longer do | 30 | 2 | 2 |
| hour | The hour on demand: 4,600 answers of real nodes beside a node that caches everything, with pairs, OTLP, late rows, deletions, lifts, retention, splits, kills and shedding, and a bucket that hangs. Two differed, both counts of series, which now include those that only a pair's second server has sent. Two of six planted faults passed the tests, and new ones catch them | 25 | 2 | 2 |
| graphs, sheets | Cheaper graphs and sheets: 61,000 answers and their warnings against the older build's, with odd values, late rows, pairs, deletions, two tenants and kills. No value differed. Three planted faults were all found | 30 | 2 | 2 |
| losses | The fixes of retries across the upgrade, long deltas, resumed replays and paused backups, and the causes of ALE-65 and restores-1. A graph kept a long delta's length (MET-28), and a frozen node can sweep a restored store | 25 | 3 | 1 |

Most finds by testers of fixes came from the fixes themselves, though each of those had passed its script and a new test. Many were a new guess, such as whose a sample is or which history should win.
Others showed only beside a node of 872a33df. The last column also counts what an earlier fix after 872a33df caused. Every tester found something, so there are surely more.

No record checked every promise. The last one checked P33, P73, P77, P84, P85, P99, P111 and P112, some only in part. No record has checked most from P183 on, and packet loss was never tried.

The testers of fixes also read the changes to their parts' tests, and found five that were looser. Four were put back. The fifth is the rules' judge, which now demands that every page ends, but [is still wider than the manual](rule-oracle.md).
A second reader agreed that W36, K46 and TAI-14 break no promise. Where a tester disputed an argument that no fix is possible, its page says what is untried.
