# What the project admits

The manual and the journal admit many limits in passing. This page lists those that were found by reading both against [the promises](../spec/promise-list.md), and says what became of each.
Where two pages disagree, the stronger promise stands. A second reader checked each row that was said to break no promise, and disputed 20, which are now open.

The ids with W come from the manual. The others come from the journal, and are here only if they have no page of their own, or are what is left of a bug that is otherwise fixed.

| Id | What it is | What became of it |
|---|---|---|
| W1 | A real repeat of a line in another Loki push counts once | [W1](bugs/w1-a-real-repeat-counts-once.md) |
| W2 | Two real log writes that are equal, and have no keys, count once | [W1](bugs/w1-a-real-repeat-counts-once.md) |
| W3 | A deletion also takes the matching rows that arrive later | [W3](bugs/w3-a-deletion-takes-later-rows.md) |
| W4 | A deletion of logs cannot be lifted until the other lines of its time have expired | [W4](bugs/w4-a-deletion-of-lines-cannot-be-lifted.md) |
| W5 | Anyone who reaches an open store can delete | [W5](bugs/w5-strangers-can-delete.md) |
| W6 | Without versioning, a dead ingester's last commits can be deleted unseen | [BUC-13](bugs/buc-13-a-last-record-that-vanishes-uncounted.md) |
| W7 | A block that is lost with the catalog and the witness is not named | [K1](bugs/k1-a-block-that-is-lost-with-the-catalog.md) |
| W8 | A repair gives up a damaged block whole, and the nodes then delete it | [W8](bugs/w8-a-damaged-block-is-given-up-whole.md) |
| W9 | A repair drops damaged rule files or credentials, and can bring deleted files back | [K30](bugs/k30-a-repair-brings-rule-files-back.md) |
| W10 | A store that has lost both copies of its identity cannot be mended | [K49](bugs/k49-both-copies-of-the-identity.md) |
| W11 | A damaged commit record of an older build cannot be made again | [WRI-21](bugs/wri-21-a-record-that-cannot-be-recalled.md) |
| W12 | A shorter retention deletes at once, with no preview | [W12](bugs/w12-a-retention-deletes-at-once.md) |
| W13 | A new store keeps rows for 30 days | No promise breaks. That is the stated retention, which P62 and P225 count from arrival |
| W14 | An import leaves out exemplars, metadata and downsampled blocks | [W14](bugs/w14-an-import-leaves-out-downsampled-blocks.md) |
| W15 | Of two values for one series and time, one is acknowledged and never shown | [W15](bugs/w15-a-second-value-for-one-time.md) |
| W16 | Logs lose types and empty values, metrics lose start times, and bytes that are not UTF-8 are replaced | [W16](bugs/w16-text-that-is-not-unicode.md) |
| W17 | SIGTERM loses buffered writes if uploads are slow | [WRI-20](bugs/wri-20-a-drain-shorter-than-its-puts.md) |
| W18 | Prometheus drops the samples that get 429 at a rate limit | No promise breaks. They were refused, and sending them again is safe |
| W19 | A retried log write with neither times nor a key counts twice | [K10](bugs/k10-a-retry-without-times.md) |
| W20 | Colliding OTLP senders that retry across the upgrade count twice | [K16](bugs/k16-colliding-senders-retry-across-the-upgrade.md) |
| W21 | So does a write that b2bf69e read differently | [K17](bugs/k17-a-retry-that-two-builds-read-differently.md) |
| W22 | So do some writes to 6aee70d | [K17](bugs/k17-a-retry-that-two-builds-read-differently.md), [MET-4](bugs/met-4-two-pods-one-series.md) |
| W23 | Some lines that are sent again in other batches count twice | [K11](bugs/k11-lines-that-may-be-real-repeats.md) |
| W24 | A log write that is sent again with its rows in another order counts twice | [K11](bugs/k11-lines-that-may-be-real-repeats.md) |
| W25 | The SQL views count some rows otherwise than Pail does | [K19](bugs/k19-sql-differs-from-pail.md) |
| W26 | A colliding sender that restarts counts twice for one interval | [W26](bugs/w26-a-colliding-sender-restarts.md) |
| W27 | Two remote writers of one series both count, with no warning | [K13](bugs/k13-two-remote-writers-go-unnoticed.md) |
| W28 | `pail usage` counts a retry again, and a retry uses up the rate | No promise breaks. P4 is about rows in answers, and these measure what was sent |
| W29 | A valid time is rejected if it would be recent in another unit | [W29](bugs/w29-a-valid-time-is-rejected.md) |
| W30 | A pair's answers are inexact at a failover | [K14](bugs/k14-a-pair-at-a-failover.md) |
| W31 | Series that differ only in a replica label are shown as one | [W31](bugs/w31-an-alert-of-a-pair-starts-anew.md) |
| W32 | `rate` is wrong on deltas that were stored before format 3 | [K18](bugs/k18-deltas-of-older-builds.md) |
| W33 | `rate` of deltas is wrong on a subquery, and senders with equal resources look like one | [W33](bugs/w33-deltas-on-a-subquery.md), [MET-4](bugs/met-4-two-pods-one-series.md) |
| W34 | Two series with one 64-bit id are taken for one | [K9](bugs/k9-two-series-with-one-id.md) |
| W35 | Rare answers differ from Prometheus's, or depend on where the data is | [ALE-22](bugs/ale-22-a-comparison-tipped-on-the-last-bits.md) |
| W36 | `metadata` lists only the last hour's | No promise breaks. P332 gives this read the last hour as its range, and P43 keeps a read to its range. A token does not widen one: an instant query with a token lacks a sample that is past its lookback too |
| W37 | Listings name things that have no row in their range | [K20](bugs/k20-listings-outside-their-range.md) |
| W38 | A trace that is asked for with times lacks the spans outside them | No promise breaks. P43 demands that |
| W39 | Across tenants, TraceQL sees each part of a trace alone | [K22](bugs/k22-traceql-across-tenants.md) |
| W40 | Lines of one time in several writes do not always keep their order | [K21](bugs/k21-lines-of-one-time-change-their-order.md) |
| W41 | SQL may see a part of a recent write | [K19](bugs/k19-sql-differs-from-pail.md) |
| W42 | Rules need a clock, and have not been checked under a wrong one | [keeper-4](bugs/keeper-4-a-slow-clock-backdates-an-edit.md) |
| W43 | One damaged commit record can fail all tenants' reads | [WRI-21](bugs/wri-21-a-record-that-cannot-be-recalled.md) |
| W44 | In an outage, an `any` read of a block that is not cached is refused | [CHK-5](bugs/chk-5-any-read-of-an-uncached-block.md) |
| W45 | A live tail may close at a repair that lost none of its lines | [TAI-9](bugs/tai-9-a-cursor-from-before-a-restore.md), [TAI-8](bugs/tai-8-a-tail-closes-at-rows-without-an-origin.md) |
| W46 | Rows that make a flush panic cannot be read until another build runs | [K47](bugs/k47-a-hole-fails-queries-of-any-time.md) |
| W47 | A query that would fit gets 422 | [K55](bugs/k55-a-query-that-would-fit-is-refused.md) |
| W48 | A read can get 429 while many of its tenant's wait | [E6](bugs/e6-the-door-refuses-bursts.md), [OVE-8](bugs/ove-8-quick-reads-behind-slow-ones.md) |
| W49 | If the checkpoint is damaged, fsck checks nothing else | [W49](bugs/w49-fsck-stops-at-the-checkpoint.md) |
| W50 | A store that is seldom wrong passes the probe, and a proxy's 404 counts as an absent object | [K5](bugs/k5-a-store-that-seldom-ignores-a-condition.md), [K3](bugs/k3-a-bare-not-found-on-google.md) |
| W51 | The page's box misses an id in a rare field | [page-3](bugs/page-3-the-box-misses-ids.md) |
| W52 | A late row fires no alert in some cases | [RUL-9](bugs/rul-9-lines-acknowledged-late.md) |
| W53 | An evaluation can be left out | [K24](bugs/k24-evaluations-that-are-left-out.md) |
| W54 | A paused node can revive an alert that has ended | [K27](bugs/k27-a-paused-node-revives-an-alert.md) |
| W55 | Alerts in doubt page falsely, or twice | [ALE-13](bugs/ale-13-a-sample-whose-successor-was-lost.md), [ALE-16](bugs/ale-16-a-second-page-when-the-states-are-lost.md), [ALE-42](bugs/ale-42-a-cause-whose-end-came-late-paged-twice.md) |
| W56 | An Alertmanager that restarts unseen swallows a short alert | [ALE-20](bugs/ale-20-a-node-killed-just-after-an-alert-ended.md) |
| W57 | Two episodes can be sent as one | [K29](bugs/k29-two-episodes-sent-as-one.md) |
| W58 | An alert can page twice while two nodes evaluate it | [ALE-58](bugs/ale-58-two-seeds-that-page-again.md) |
| W59 | After a move, a rule can read its source's previous sample, or lack a staleness marker | [ALE-61](bugs/ale-61-a-past-writer-closes-a-cycle.md), [ALE-60](bugs/ale-60-a-short-removal-that-no-node-saw.md) |
| W60 | Recorded series are never corrected for late rows | [W60](bugs/w60-recorded-series-lack-late-rows.md) |
| W61 | A moved rule's alerts start anew in a slow group | [K29](bugs/k29-two-episodes-sent-as-one.md) |
| W62 | An alert's end is never sent if no node runs, or Alertmanager is down, for a day | [W62](bugs/w62-an-end-after-a-day.md) |
| W63 | Clients' queries can delay rules by minutes on small nodes | Seen once, with [SEC-29](bugs/sec-29-reads-keep-merges-waiting.md), and not since that was fixed. [K44](bugs/k44-a-flood-gets-others-refused.md) says what was run |
| W64 | With the chart's defaults, rules are evaluated and nobody is told | No promise breaks. No Alertmanager has been named, and the alerts are still kept and listed |
| W65 | Two nodes that evaluate one rule no longer promise to write the same samples | No promise breaks. Only one of the evaluations takes effect, so nothing counts twice |
| W66 | A tenant's admin sees all tenants | [K34](bugs/k34-a-tenants-admin-sees-all-tenants.md) |
| W67 | The scraper's secret can delete | [K34](bugs/k34-a-tenants-admin-sees-all-tenants.md) |
| W68 | A node that is cut off honours a revoked secret for 5 minutes | [RES-3](bugs/res-3-a-node-that-stays-open.md) |
| W69 | Restoring the whole bucket while no node runs brings back revoked credentials, or opens the store | [BUC-23](bugs/buc-23-a-restore-took-the-credentials-unseen.md) |
| W70 | A deletion leaves its selector, what rules made of its rows, and unfinished uploads | [K32](bugs/k32-a-deletion-keeps-its-selector.md), [operator-16](bugs/operator-16-drafts-keep-deleted-rows.md) |
| W71 | SQL sees every tenant, and rows that are deleted or expired | [K19](bugs/k19-sql-differs-from-pail.md) |
| W72 | Expired rows are returned until they are removed, and a late row keeps its block | [W72](bugs/w72-a-late-row-keeps-its-neighbours.md) |
| W73 | A slow query's text is logged | No promise breaks. P90 is about reads, and the log is the operator's |
| W74 | A partition or a restart allows a tenant more than its limit | [CHK-11](bugs/chk-11-each-side-of-a-partition-allows-the-rate.md), [CHK-8](bugs/chk-8-a-second-burst-after-a-restart.md) |
| W75 | A tenant can store past its limits | [K38](bugs/k38-rules-escape-the-limits.md) |
| W76 | At the series limit a classic histogram is stored in part | [W76](bugs/w76-a-histogram-is-stored-in-part.md) |
| W77 | One tenant's load slows the others, and on small nodes gets their writes refused | [K44](bugs/k44-a-flood-gets-others-refused.md) |
| W78 | A flood can take a node past its memory | [SEC-20](bugs/sec-20-random-hostile-requests.md) |
| W79 | The whole fleet does not recover from the loss of a third of its nodes | **Open, no test yet.** It takes 90 machines. On one, 208 nodes now [get over that loss](recovery-under-load.md) at 1.5% of the fleet |
| W80 | The whole fleet has never held on an hour of data, and misses its targets | **Open, no test yet.** It takes 90 machines |
| W81 | Many nodes on few cores recover slowly or not at all | [OVE-1](bugs/ove-1-forty-nodes-on-three-cores.md), [FLE-1](bugs/fle-1-208-nodes-after-a-fault.md) |
| W82 | A node can take minutes to notice that the bucket works again | [BUC-17](bugs/buc-17-puts-that-fail-for-good-take-the-probes.md) |
| W83 | The upgrade from b2bf69e needs every node stopped | No promise breaks. P109 is about nodes of one release, and P212 gives this step |
| W84 | A frozen node of 6aee70d that wakes after the upgrade goes on taking writes | [K6](bugs/k6-buffered-writes-across-an-upgrade.md) |
| W85 | The commands of b2bf69e call an upgraded store damaged | **Open, no test yet.** It breaks P124, and a released program cannot be changed |
| W86 | From 6aee70d, active series are counted anew, and tails' cursors stop working | Series keep their places as under a new limit: [K7](bugs/k7-established-series-are-refused-as-new.md). The changelog gives the step for cursors, as P174 asks |
| W87 | Each release refuses some input that the last took | No promise breaks. P174 allows what the changelog gives a step for |
| W88 | A slow leader stays while many lanes are silent | [W88](bugs/w88-a-slow-leader-stays.md) |
| W89 | There is no command for a backup | No promise breaks. None is promised. P189 and P190 say which copies are whole |
| W90 | Pail has never run on a real cloud's store, in a pod, or with Grafana | **Open, no test yet.** No failure has been seen |
| W91 | P22 and P27 were weakened, though no promise may be | [W1](bugs/w1-a-real-repeat-counts-once.md), [W29](bugs/w29-a-valid-time-is-rejected.md) |
| W92 | The known issues lacked many cases that the manual admits | **Open, no test yet.** P188 wants each open row of this table on that page, with a test |
| W93 | Deletions are not the only way in which an acknowledged row goes unseen | [W1](bugs/w1-a-real-repeat-counts-once.md), [W15](bugs/w15-a-second-value-for-one-time.md) |
| W94 | The pages disagreed on who may delete in an open store | [W5](bugs/w5-strangers-can-delete.md) |
| W95 | SIGTERM may end a node with an error | [WRI-20](bugs/wri-20-a-drain-shorter-than-its-puts.md) |
| W96 | P50 promised a live tail less than P114 | Mended. P50 now says the same |
| W97 | The pages seemed to disagree on whose clock the retention goes by | No promise breaks. Rows are kept until both clocks agree, and so at least as long as P62 says |
| W98 | A write may wait 12 s at the door, where 3 are promised | [K52](bugs/k52-a-write-waits-at-the-door.md) |
| W99 | api.md says without conditions that a shipper's lines count once | [K11](bugs/k11-lines-that-may-be-real-repeats.md) |
| W100 | An `any` read is refused in more cases than P39 lists | [CHK-5](bugs/chk-5-any-read-of-an-uncached-block.md) |
| W101 | A change of credentials does not reach a node that is cut off | [RES-3](bugs/res-3-a-node-that-stays-open.md) |
| W102 | The series limit is not exact in a partition | [K7](bugs/k7-established-series-are-refused-as-new.md) |
| W103 | The pages disagreed on putting back `catalog/` | [BUC-4](bugs/buc-4-repair-after-a-restore.md) |
| W104 | operating.md said that every build stops at a later format | **Open, no test yet.** It is W85, and the page now names both sides in one place |
| W105 | sending.md named a release that does not exist | No promise breaks. It now names the last one that ignores `pail.labels` |
| W106 | `--apply`, and the flags that choose what to delete, are not variables | [W106](bugs/w106-some-flags-are-no-variables.md) |
| W107 | PromQL gives 400 past 11,000 steps, and LogQL 422 | [W107](bugs/w107-too-many-steps-get-400.md) |
| W108 | The SQL view showed both copies of lines that were sent again | [K19](bugs/k19-sql-differs-from-pail.md) |
| W109 | An alert did not always outlast a move of its rule | [rules-2](bugs/rules-2-a-move-in-two-steps-resolved-an-alert.md), [K29](bugs/k29-two-episodes-sent-as-one.md) |
| W110 | In one case nothing shows that a late row has lost its alert | [RUL-9](bugs/rul-9-lines-acknowledged-late.md) |
| W111 | Versioning helps only on S3 | [BUC-13](bugs/buc-13-a-last-record-that-vanishes-uncounted.md) |
| W112 | Doctor called `--flush-interval 100ms` the default, though setting it costs more | Mended. It now says to leave the flag unset |
| W113 | The headline figures come from runs shorter than benchmark.md asks for | **Open, no test yet.** It takes new runs |
| W114 | An archive lacked the pages that the manual links to | Mended. It now has the journal, the model and the lab's pages. Links to source files need the repository |
| K4 | Google's real store may word its errors otherwise than its emulator | [K4](bugs/k4-googles-wording.md) |
| K6 | A node that is frozen through an upgrade loses its buffered writes | [K6](bugs/k6-buffered-writes-across-an-upgrade.md) |
| K23 | A span without a status comes back with an empty one, and a trace of over 65,536 resources lists one twice | [K23](bugs/k23-a-span-gains-an-empty-status.md) |
| K28 | An alert's end is never sent after a day's outage | [W62](bugs/w62-an-end-after-a-day.md) |
| K33 | A deleted tenant's rules go on writing, and a deletion spares the lines that its parser fails on | [K33](bugs/k33-a-deleted-tenants-rules-write.md) |
| K35 | Without authentication, a client can delete, and escape limits by naming another tenant | [W5](bugs/w5-strangers-can-delete.md) |
| K39 | An error shows a tenant the bucket's URL | No promise breaks. It shows no row and no secret |
| K40 | Some shards of the whole fleet never catch up after a loss of nodes | **Open, no test yet.** It is W79 |
| K41 | Reads never came back after 1,014 nodes had lost 371 | **Open, no test yet.** It is W79 |
| K42 | No run of the whole fleet has held on an hour of data | **Open, no test yet.** It is W80 |
| K43 | At four times the load, refusing takes half of the CPU | [K44](bugs/k44-a-flood-gets-others-refused.md) |
| K44 | A flood on small nodes gets other tenants' writes refused | [K44](bugs/k44-a-flood-gets-others-refused.md) |
| K45 | Shards never join, and tiny blocks with far times seldom merge | [K45](bugs/k45-tiny-blocks-with-far-times.md) |
| K46 | One tenant can make a node shed everyone's cached metrics | No promise breaks. P91 is about refusals and requests' memory. What is shed is read from blocks, with the same answers (`TestIdleSeriesLeaveMemoryAndSheddingLosesNothing`), so it costs time. In an outage of the bucket it is [CHK-5](bugs/chk-5-any-read-of-an-uncached-block.md) |
| K50 | A panic in the loops that commit, checkpoint or sweep would end the process | No promise breaks. No such panic is known |
| K51 | With authentication on, `any` reads are refused after 5 minutes without the bucket | [K51](bugs/k51-no-reads-after-five-minutes.md) |
| K54 | A slow query node keeps its clients and its rule groups | [K54](bugs/k54-a-slow-node-kept-its-rule-groups.md). Which node a client asks is for the load balancer, and no promise covers that |
| K56 | Fences, old `quota/` objects and late puts stay in the bucket | [K56](bugs/k56-fences-stay.md) |
| K57 | Rows can outlive their retention, and alerts' state goes by the store's | [K57](bugs/k57-a-state-expired-between-evaluations.md) and [expiry-1](bugs/expiry-1-rows-outlive-a-short-retention.md) |
| K58 | fsck does not compare a digest with its blocks, or report a missing second registration | [K58](bugs/k58-fsck-and-digests.md) |
| K59 | Programs of 6aee70d go on writing after an upgrade | [K6](bugs/k6-buffered-writes-across-an-upgrade.md) |
| K60 | The targets of speed and cost are missed | [TES-15](bugs/tes-15-two-scenarios-miss-their-targets.md) |
| K61 | Some large tests fail now and then | [TES-17](bugs/tes-17-a-stray-block-keeps-its-neighbours-apart.md) |
| K62 | Once, a shard of the whole fleet was never flushed after a restart | [K62](bugs/k62-flushes-that-were-bound-to-be-rejected.md) for its rejected flushes. The rest is W79 |
| K63 | The gate replays one schedule of each simulated test | No promise breaks. It is a limit of the tests |
| K64 | The test of conditional puts failed once on SeaweedFS | [K64](bugs/k64-conditions-failed-once-on-seaweedfs.md) |
| K65 | Some checks were eased after they had failed | No promise breaks. Each was reviewed, and those that hid a fault have pages |
| K66 | 877 answers of the whole fleet's last run could not be judged | [K66](bugs/k66-wrong-and-undecided-answers-under-overload.md) |
| K67 | After query nodes are lost, segments are read 30 to 43 times, and recovery can be late | [recovery-3](bugs/recovery-3-a-long-backlog-keeps-reads-out.md) shows the same on one machine |
| K68 | Once each, a node passed its memory by 7%, searches got 503 for 422, and ingesters stayed down for 85 s | [K68](bugs/k68-three-things-that-were-seen-once.md). None came back when it was tried again |
| K69 | A trickle of small puts may overrate a link, and a growing family of series holds a lock | [K69](bugs/k69-a-trickle-overrates-a-shaped-link.md). The lock breaks no promise |
| K70 | Many senders, clouds and systems have never been run | **Open, no test yet.** It is W90 |
| K71 | Wrong clocks under rules, and a power cut under `file://`, have never been tried | **Open, no test yet.** It is W42 and W90 |
| K72 | The witness does not check every promise | No promise breaks. It is a limit of the tests |
| K73 | The oracle, the simulation and the model each leave cases out | No promise breaks. It is a limit of the tests |
| K74 | The review of security left some areas out | No promise breaks. It is a limit of the review |
| K75 | No test of a route reaches a digest, or the largest limits | No promise breaks. It is a limit of the tests |
| ALE-4 | In one run of an earlier engine, a webhook never heard of an alert | [ALE-4](bugs/ale-4-long-group-interval.md). The case paged in four more runs of four on today's engine, which has replaced that one |
| ALE-9 | An Alertmanager that restarts pages again | No promise breaks. Pail sends it nothing different |
| ALE-25 | A short alert is lost if Alertmanager is often unreachable | [ALE-20](bugs/ale-20-a-node-killed-just-after-an-alert-ended.md) |
| ALE-26 | Late rows that lengthen an ended alert page again | [ALE-42](bugs/ale-42-a-cause-whose-end-came-late-paged-twice.md) |
| BUC-3, BUC-14 | A strong read can miss a new lane if both its registrations are deleted, and neither the roll nor a checkpoint can be stored | [BUC-14](bugs/buc-14-both-registrations-vanish.md) |
| LDR-2, LDR-3 | Shards moved in one run in a hundred of two tests | No promise breaks. The tests pass since their fixes, and a move costs only time |
| LOG-9, LOG-10, WRI-10 | Some retries across the upgrade from 6aee70d count twice | [K17](bugs/k17-a-retry-that-two-builds-read-differently.md) |
| RUL-26 | More lines of one time than a query's limit take a filter to reach | No promise breaks. The query returns the lines that it promises |
| SEC-17 | A rule group with another tenant's id, if loaded under 6aee70d, may read that one's last state | [SEC-17](bugs/sec-17-one-tenant-passed-for-another.md) |
| TAI-3 | A live tail repeats a line that has unflushed copies on over 4,096 lanes at once | No promise breaks. No cluster within P15 has so many |
| TAI-7 | Hundreds of tails that are behind on a small node hardly get on | **Open, no test yet.** It depends on the machine's speed |
| TAI-14 | `Follow` waits in silence while its cluster is gone | Mended: it now warns. P315 is about connections that were made, and to end would lose the cursor that P167 promises to go on from |
| WRI-5 | A repair would take a segment of another version for damage | [WRI-5](bugs/wri-5-repair-other-version.md) |
| WRI-8 | A dead writer's last record can be deleted unseen | [BUC-13](bugs/buc-13-a-last-record-that-vanishes-uncounted.md) |
| WRI-9 | After a repair, a write that has lost some of its sections is half visible | [WRI-9](bugs/wri-9-damaged-record-stops-all.md) |
| WRI-18 | SIGTERM loses buffered writes if a lane's registration is never answered | [WRI-20](bugs/wri-20-a-drain-shorter-than-its-puts.md) |
| WRI-19 | Rows can expire early if both clocks were behind | [BUC-15](bugs/buc-15-both-clocks-behind.md) |
