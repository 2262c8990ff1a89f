# Bugs

One file for each: how it showed, its cause, its fix, its test and what the fix cost.
`go test ./lab/known -update` writes this page.

## Open

- [chart-1](chart-1-an-autoscaler-leaves-one-pod.md): turning an autoscaler on stops all pods but one
- [K44](k44-a-flood-gets-others-refused.md): one tenant's flood gets the others' writes refused
- [K45](k45-tiny-blocks-with-far-times.md): tiny blocks with far times do not merge
- [K47](k47-a-hole-fails-queries-of-any-time.md): a hole fails its tenant's queries of any time
- [K55](k55-a-query-that-would-fit-is-refused.md): a query that would fit gets 422
- [K69](k69-a-trickle-overrates-a-shaped-link.md): after a trickle of small puts, a link that allows bursts is overrated
- [OVE-1](ove-1-forty-nodes-on-three-cores.md): forty nodes on three cores do not all serve within a minute of the last fault
- [review-3](review-3-tenants-share-a-bit.md): one tenant in 64 is taken to own another's blocks
- [routing-7](routing-7-a-removed-rules-last-sample.md): two runs disagree on a removed rule's last sample
- [routing-8](routing-8-a-renamed-group-overwrites-a-sample.md): a renamed group can evaluate a time twice, and change its sample
- [SEC-20](sec-20-random-hostile-requests.md): random hostile requests take a node past its memory
- [tally-2](tally-2-a-restarted-node-never-finds-its-side.md): a node that restarts on the smaller side of a partition is never found by that side
- [TES-1](tes-1-200-ingesters-on-two-cores.md): 200 ingesters that each flush alone collapse on two cores
- [TES-7](tes-7-checks-on-crowded-cores.md): short of CPU, a calm cluster refuses reads, and service can take over a minute to return
- [W88](w88-a-slow-leader-stays.md): a slow leader stays while many lanes are silent

## Partly fixed

- [ALE-58](ale-58-two-seeds-that-page-again.md): a slow node's notification can cross its rival's, and page again or cut a page short
- [audit-2](audit-2-one-commit-overfills-the-tails.md): one write of many jobs overfills the tails
- [COL-2](col-2-surveys-without-peers.md): nodes that had lost their peers sent the store 60 times the usual requests, and went on after the links were back
- [cold-1](cold-1-a-hot-service-in-a-new-store.md): a new store can take over 15 s to carry a service that is too large for its nodes
- [E6](e6-the-door-refuses-bursts.md): the door refuses half of a burst, and lets a new one in after a lull
- [FLE-1](fle-1-208-nodes-after-a-fault.md): 208 real nodes did not serve again within a minute of an outage of the store, or of a cut of every link
- [OVE-8](ove-8-quick-reads-behind-slow-ones.md): a tenant's quick reads are refused beside its flood of slow ones of the same kind
- [places-6](places-6-new-series-wait-for-the-bucket.md): under a series limit, a write with a new series waits for the bucket, even if it is buffered
- [recovery-3](recovery-3-a-long-backlog-keeps-reads-out.md): after ten minutes without query nodes, reads stay refused for minutes
- [recovery-5](recovery-5-hundreds-restart-slowly.md): under load, 208 nodes on six cores can take over a minute to serve after they all restart
- [relays-5](relays-5-a-margin-passes-the-memory-limit.md): a query over a pair, or across a restart, passes the memory limit
- [tally-4](tally-4-one-cut-link-stopped-all-ingesters-reads.md): when only the leader could not reach the query nodes, every ingester refused every read
- [TES-15](tes-15-two-scenarios-miss-their-targets.md): two simulated scenarios miss their targets of speed with some seeds
- [WRI-3](wri-3-large-write-on-a-slow-link.md): one large write on a slow link was never committed, and shut every tenant out

## Unexplained

- [K64](k64-conditions-failed-once-on-seaweedfs.md): the test of conditional puts failed once on SeaweedFS
- [K66](k66-wrong-and-undecided-answers-under-overload.md): under overload, the benchmark once counted 184 wrong answers, and leaves others undecided
- [K68](k68-three-things-that-were-seen-once.md): a node passed its memory, searches got 503 for 422, and ingesters stayed down, once each
- [TES-3](tes-3-check-on-separate-machines.md): the check on separate machines failed, and was not repeated
- [TES-6](tes-6-unexplained-failure.md): a test failed once, and nobody knows why

## Limit

- [ALE-13](ale-13-a-sample-whose-successor-was-lost.md): after a repair, a replay can fire for a sample that no evaluation saw
- [ALE-16](ale-16-a-second-page-when-the-states-are-lost.md): an alert pages twice if nothing shows that it has paged
- [ALE-20](ale-20-a-node-killed-just-after-an-alert-ended.md): an alert pages nobody if Alertmanager loses it, and its node dies just after its end
- [ALE-22](ale-22-a-comparison-tipped-on-the-last-bits.md): a replay pages when a comparison tips on the last bits of a sum
- [ALE-42](ale-42-a-cause-whose-end-came-late-paged-twice.md): one unbroken cause was sent as two alerts if its last lines came late
- [alerts-1](alerts-1-a-deletion-lost-true-alerts.md): deleting other series lost the true alerts of a group that was behind
- [bounds-2](bounds-2-a-move-into-a-namesakes-place.md): a rule that moves into a namesake's place skips the rows between two offsets
- [bounds-4](bounds-4-a-node-without-the-bucket-pages-again.md): a node that alone lacks the bucket pages again for alerts that have ended
- [BUC-1](buc-1-node-of-a-replaced-store.md): a node of an emptied store stopped the new one, and acknowledged writes that nobody could read
- [BUC-13](buc-13-a-last-record-that-vanishes-uncounted.md): a dead writer's last record that something deletes before it is counted is missed without a word
- [BUC-14](buc-14-both-registrations-vanish.md): strong reads lack a new lane for a while if something deletes both its registrations
- [BUC-15](buc-15-both-clocks-behind.md): rows older than the retention go early if both clocks were behind when they came
- [BUC-18](buc-18-a-node-that-slept-through-a-restore.md): a node that slept through a restore and its repair makes a second repair necessary
- [BUC-23](buc-23-a-restore-took-the-credentials-unseen.md): after a restore to before the first credential, running nodes refused everything, and new ones served without credentials
- [CHK-11](chk-11-each-side-of-a-partition-allows-the-rate.md): each side of a partition allows a tenant its whole rate
- [CHK-5](chk-5-any-read-of-an-uncached-block.md): while the bucket is down, an `any` read is refused if it needs a block that no node has cached
- [CHK-8](chk-8-a-second-burst-after-a-restart.md): a tenant gets a second burst when all nodes restart
- [connect-2](connect-2-micrometers-last-delta.md): Micrometer's last delta is lost if it equals the one before
- [copies-4](copies-4-a-line-deleted-by-its-level.md): a line that is deleted by its level comes back from its other copy
- [copies-9](copies-9-a-node-shows-what-a-repair-gave-up.md): a node goes on showing a sample that a repair has given up
- [drills-3](drills-3-a-copy-that-lacks-a-page.md): a copy that lacks a page of the catalog brings back rows whose deletion was lifted
- [export-3](export-3-overlapping-imports-of-logs.md): log lines that two exports share, or that the target has, can count twice
- [export-4](export-4-rows-that-expire-during-an-export.md): an export can lack rows that expire or are deleted while it runs
- [fifth-3](fifth-3-a-tail-skips-lines-that-are-back.md): a live tail did not send the lines that a retry brings back after a lift
- [graphs-2](graphs-2-a-dip-after-a-silence.md): a refreshed graph can miss a sign of two senders that spans a long silence
- [import-12](import-12-a-series-that-resumes-counts-its-twins-growth.md): an imported series that resumes after its twin counts the twin's growth again
- [import-13](import-13-a-backlog-after-an-import-counts-twice.md): what a sender without an instance id had queued during an import counts twice
- [inputs-3](inputs-3-a-deletion-passed-over-older-lines.md): a deletion by a name in another script passed over lines from before the upgrade
- [K1](k1-a-block-that-is-lost-with-the-catalog.md): a block that is lost with the catalog and the witness cannot be named
- [K10](k10-a-retry-without-times.md): a retried log write with neither times nor a key counts twice
- [K11](k11-lines-that-may-be-real-repeats.md): some lines that are sent again in another batch count twice
- [K12](k12-equal-deltas-of-two-processes.md): equal deltas of two processes with equal resources count once
- [K13](k13-two-remote-writers-go-unnoticed.md): two remote writers of one series go unnoticed
- [K14](k14-a-pair-at-a-failover.md): a pair's answers are inexact at a failover
- [K15](k15-a-false-warning-of-two-senders.md): samples at random times can get a warning of two senders
- [K17](k17-a-retry-that-two-builds-read-differently.md): a log write that an older build read differently counts twice if it is retried across the upgrade
- [K18](k18-deltas-of-older-builds.md): deltas that were stored before format 3 have a wrong rate
- [K19](k19-sql-differs-from-pail.md): the documented SQL does not count every row as Pail does
- [K2](k2-a-rollback-beyond-the-known-terms.md): a node that sleeps through a rollback and 32 terms takes the checkpoint on trust
- [K21](k21-lines-of-one-time-change-their-order.md): lines of one time can come back in another order than they were sent
- [K23](k23-a-span-gains-an-empty-status.md): a span without a status comes back with an empty one
- [K26](k26-sources-that-are-not-awaited.md): a template's query does not wait for the group that it reads
- [K27](k27-a-paused-node-revives-an-alert.md): a paused node can revive an alert that has ended
- [K29](k29-two-episodes-sent-as-one.md): two episodes can be sent as one, and a moved rule's alerts started anew
- [K30](k30-a-repair-brings-rule-files-back.md): a repair of the rules' index can bring deleted files back
- [K32](k32-a-deletion-keeps-its-selector.md): deleted content stays in a deletion's selector, and in what rules made of it
- [K37](k37-a-flood-closes-slow-connections.md): a flood of connections gets others' slow ones closed
- [K38](k38-rules-escape-the-limits.md): a tenant can store past its limits
- [K48](k48-a-paused-process-holds-a-key.md): on `file://`, a paused process blocks the key that it is replacing
- [K5](k5-a-store-that-seldom-ignores-a-condition.md): a store that ignores a condition only now and then passes the probe
- [K51](k51-no-reads-after-five-minutes.md): with authentication on, `any` reads are refused after 5 minutes without the bucket
- [K56](k56-fences-stay.md): some small objects stay in the bucket for ever
- [K6](k6-buffered-writes-across-an-upgrade.md): a node that is cut off through a rise of the format loses its buffered writes
- [K7](k7-established-series-are-refused-as-new.md): at the series limit, established series are refused as new
- [keeper-10](keeper-10-a-slow-clock-ends-a-deletion-early.md): a node whose clock is behind ends a deletion too early
- [lasts-2](lasts-2-short-stalls-page-falsely.md): stalls of puts of 9 s page for the rows that they held up
- [lifts-3](lifts-3-a-lift-without-a-note.md): a backup that is copied over a lift of 872a33df costs the rows since
- [lifts-6](lifts-6-notes-stay.md): the notes of lifts stay in the bucket for ever
- [listings-1](listings-1-a-listing-that-hides-a-new-lane.md): a listing can hide a lane that no checkpoint has yet
- [LOG-15](log-15-ipv6-beside-a-colon.md): `|= ip(...)` missed an IPv6 address beside a colon
- [LOG-17](log-17-columns-differ-in-case.md): SQL could not find metadata whose names differed only in case
- [LOG-7](log-7-large-traces.md): a large trace was acknowledged, could not be read, and failed the searches near it
- [MET-14](met-14-remote-read-for-a-rate.md): remote read for a rate does not give the stored samples
- [MET-16](met-16-a-longer-hole-when-both-servers-fail.md): when both servers of a pair fail a scrape, the hole is a whole interval
- [MET-23](met-23-info-and-colliding-senders.md): `info` gives colliding senders the attributes of one of them
- [MET-29](met-29-hourly-deltas-in-a-short-window.md): the rate of hourly deltas is too high in a window of minutes
- [MET-4](met-4-two-pods-one-series.md): OTLP points of two pods became one sample, and the reply said that all was stored
- [pages-2](pages-2-an-upgrade-pages-for-an-earlier-edit.md): an upgrade pages again for an edit that was made under 872a33df
- [reference-7](reference-7-rare-worlds-that-disagree.md): rare worlds of several edits disagree with the plain reference
- [RES-3](res-3-a-node-that-stays-open.md): a node that had lost the bucket never learnt that authentication was on, and served strangers through its peers
- [restores-2](restores-2-an-old-prefix-that-no-backup-knows.md): a restore takes an old prefix that its source does not know
- [RUL-9](rul-9-lines-acknowledged-late.md): a line that was acknowledged a few seconds late never tripped its alert
- [rules-10, operator-8, operator-9](rules-10-a-deletion-paged-for-the-past.md): a deletion fires alerts for a time that has passed
- [rules-5](rules-5-an-outage-paged-for-rows-on-their-way.md): after an outage, rules paged and resolved for the rows that it had held up
- [senders-1](senders-1-a-series-beside-its-successor.md): a healthy pair shows a series beside its successor
- [senders-13](senders-13-a-first-server-that-seems-slower.md): a pair's new series can lack the first server's newest scrape
- [senders-5](senders-5-one-process-counts-twice.md): one process counts twice when a Collector varies its attributes
- [senders-8](senders-8-a-recorded-counter-goes-back.md): a rule records a pair's counter going back while one server lags
- [shippers-5](shippers-5-a-far-overlap-changes-a-graph.md): one overlap of two senders changes a graph's steps far from it
- [shippers-9](shippers-9-equal-frames-change-their-order.md): a stack trace with two equal frames changes its order when it is sent again
- [sides-1](sides-1-a-rolling-restart-loses-deltas.md): a rolling restart of a pair that relays deltas loses some
- [sides-3](sides-3-a-pairs-short-deltas-count-twice.md): a healthy pair's short deltas count twice
- [TAI-6](tai-6-each-tail-held-megabytes.md): each live tail came to hold megabytes that were in no account
- [TAI-8](tai-8-a-tail-closes-at-rows-without-an-origin.md): a live tail that is behind closes if rows are flushed without their commits
- [team-6](team-6-tenants-that-never-wrote.md): a repair named tenants that never wrote as the owners of a lost block
- [tools-15](tools-15-a-rebuild-brings-back-expired-rows.md): a rebuild from the bucket alone brings back rows that had just expired
- [tools-8](tools-8-metadata-across-a-deletion.md): a retry brings back a deleted metric's metadata
- [upgrade-1](upgrade-1-rows-dated-around-the-upgrade.md): rows that are dated before the upgrade to format 5 keep their old labels
- [W1](w1-a-real-repeat-counts-once.md): a real repeat of a line counts once if it looks like one that was sent again
- [W106](w106-some-flags-are-no-variables.md): `--apply`, and the flags that choose what to delete, are no variables
- [W107](w107-too-many-steps-get-400.md): a PromQL query of over 11,000 steps gets 400, and not 422
- [W15](w15-a-second-value-for-one-time.md): of two values for one series and time, one is acknowledged and never shown
- [W16](w16-text-that-is-not-unicode.md): bytes that are not Unicode text are replaced
- [W26](w26-a-colliding-sender-restarts.md): a colliding sender that restarts counts twice for one interval
- [W29](w29-a-valid-time-is-rejected.md): a valid time is rejected if it would be recent in another unit
- [W31](w31-an-alert-of-a-pair-starts-anew.md): an alert with a replica label starts anew at the upgrade from b2bf69e
- [W33](w33-deltas-on-a-subquery.md): the rate of deltas is wrong on a subquery
- [W60](w60-recorded-series-lack-late-rows.md): recorded series are not corrected for late rows
- [W76](w76-a-histogram-is-stored-in-part.md): at the series limit a classic histogram is stored in part
- [waits-3](waits-3-a-restore-pages-again.md): a restore pages again, unmarked, for alerts that have ended
- [WRI-20](wri-20-a-drain-shorter-than-its-puts.md): SIGTERM loses buffered writes if the bucket takes no puts, or takes 10 s or more for each
- [WRI-21](wri-21-a-record-that-cannot-be-recalled.md): a damaged record whose contents cannot be proven fails every read until it is repaired
- [WRI-4, BUC-7](wri-4-wrong-clock-deletes-rows.md): a wrong clock at the bucket deleted every row, or had a block rewritten without end
- [WRI-9](wri-9-damaged-record-stops-all.md): one damaged record stopped all reads and flushes of all tenants

## Fixed

- [across-1](across-1-a-search-lists-every-trace.md): a search across tenants lists every trace, and gets 422
- [across-2](across-2-a-span-is-its-own-sibling.md): across tenants, a span that two of them have is its own sibling
- [again-1](again-1-deleting-one-operand.md): deleting a metric that a rule also reads lost its true alerts
- [again-2](again-2-a-moved-and-relabelled-rule.md): a recording rule that got a label as it moved left a hole in its metric
- [again-3](again-3-a-late-upload-on-an-idle-lane.md): an upload that lands late on an idle lane holds up every wait
- [again-4](again-4-a-cut-deletion-shows-rows-ahead.md): after a restore, a deleted row that is dated ahead can show again
- [again-5](again-5-a-repair-deletes-rows-since-a-lift.md): after a backup is copied over the bucket, a lifted deletion takes the rows since the lift
- [again-6](again-6-two-edited-namesakes.md): two namesakes that were both edited shared a timer
- [again-7](again-7-a-relabelled-move-skips-rows.md): a rule that is relabelled as it moves to a shorter offset skips rows
- [ALE-1](ale-1-alertmanager-forgot-an-alert.md): an alert paged nobody if Alertmanager restarted before it had announced it
- [ALE-10](ale-10-replays-paged-twice.md): an alert paged twice, once by a replay
- [ALE-11](ale-11-an-edit-before-an-upgrade.md): after an upgrade, a replay asked an edited recording rule of the time before its edit
- [ALE-12](ale-12-deleting-from-a-full-shelf.md): a tenant at its limit could be refused the deletion of a file
- [ALE-14](ale-14-a-successor-and-a-restarted-alertmanager.md): an alert paged nobody if Alertmanager restarted and the alert's node was replaced
- [ALE-15](ale-15-a-recording-rule-that-reads-itself.md): an alert on a recording rule that reads itself paged falsely
- [ALE-17](ale-17-a-deleted-group-and-a-stall-of-blocks.md): a deleted group lost its last alerts if its queries alone stalled
- [ALE-18](ale-18-a-successor-and-an-alertmanager-that-came-late.md): an alert paged nobody if only a dead Alertmanager had had it for long, and its node was replaced
- [ALE-19](ale-19-replays-gave-other-labels.md): a replay paged with no late row, since it gave an alert other labels
- [ALE-2](ale-2-rivals-that-owe-evaluations.md): two nodes that owed evaluations of one group kept a series or an alert alive too long
- [ALE-21](ale-21-an-ended-alert-that-rested-on-a-dead-alertmanager.md): an ended alert paged nobody if only a dead Alertmanager had had it for long, and its node was replaced
- [ALE-23](ale-23-a-lasting-late-cause-paged-again-and-again.md): a late cause that lasted paged again and again
- [ALE-24](ale-24-info-on-a-recorded-series.md): a replay paged falsely for `info()` on a recorded `target_info`
- [ALE-25](ale-25-a-restart-between-two-requests.md): a short alert paged nobody if Alertmanager restarted between two requests
- [ALE-26](ale-26-a-late-alert-shown-for-a-moment.md): a long late alert was shown for only a moment, and paged nobody
- [ALE-27](ale-27-a-deleted-group-that-waited-for-memory.md): a deleted group that waited for memory lost its last alerts
- [ALE-28](ale-28-a-successor-left-a-series-alive.md): a successor left a recorded series alive, and an alert on it paged falsely
- [ALE-29](ale-29-a-recording-rule-that-moved.md): renaming a group of recording rules ended the alerts of other groups
- [ALE-3](ale-3-edits-during-an-outage.md): a rule that was edited during an outage lost the alerts of that outage
- [ALE-30](ale-30-rules-with-one-name-swapped-states.md): rules with the same name and labels swapped states at an edit
- [ALE-31](ale-31-a-restore-to-before-the-first-rules.md): running nodes never recovered from a restore to before the first rule file
- [ALE-32](ale-32-a-moved-rule-ended-anothers-series.md): a recording rule that had moved ended the live series of another
- [ALE-33](ale-33-a-rule-that-moved-and-went-within-a-poll.md): a rule that was moved and deleted within one poll left its series alive
- [ALE-34](ale-34-a-rule-deleted-just-before-a-restart.md): a recording rule that was deleted just before a restart left its series alive
- [ALE-35](ale-35-a-group-renamed-and-back.md): a group that is renamed and renamed back can be evaluated out of order
- [ALE-36](ale-36-a-rule-that-moved-through-a-group.md): a recording rule ended the live series of one that had moved through its group
- [ALE-37](ale-37-a-lowered-offset-and-a-restart.md): a recorded series got no staleness marker if `query_offset` was lowered just before a restart
- [ALE-4](ale-4-long-group-interval.md): with a `group_interval` of over 6 minutes, an alert that fired and ended during an outage could page nobody
- [ALE-40](ale-40-alerts-with-a-type-or-unit-paged-again.md): an alert with a `__type__` or `__unit__` label paged again in each round of replays
- [ALE-41](ale-41-a-lower-offset-skipped-rows.md): lowering `query_offset` skipped that much time, and its alerts were lost
- [ALE-43](ale-43-one-failing-evaluation-spoilt-a-replay.md): one evaluation that failed lost the late alerts of the minutes around it
- [ALE-44](ale-44-a-lower-limit-failed-earlier-evaluations.md): a `limit` that was lowered after a storm made replays page for causes that never lasted their `for`
- [ALE-45](ale-45-a-replay-went-back-before-its-rule.md): a `query_offset` that was raised and put back paged for the time before a rule was loaded
- [ALE-46](ale-46-a-cause-that-outlasted-the-skipped-time.md): a lower `query_offset` still lost an alert whose cause lay on both sides of the edit
- [ALE-47](ale-47-no-marker-after-a-raised-offset.md): a recorded series that ends while `query_offset` is raised gets no staleness marker once that is put back
- [ALE-48](ale-48-a-rule-removed-under-a-raised-offset.md): a recording rule that is removed soon after `query_offset` was raised leaves its series for 5 minutes
- [ALE-49](ale-49-seeds-that-differ.md): a group that waits for another can send two episodes as one, and a replaced node can cut a page short
- [ALE-5](ale-5-chains-and-slow-commits.md): a group whose rules read each other fell behind while commits were slow, and left evaluations out
- [ALE-50](ale-50-pages-after-a-long-fault.md): after a long fault, a page can be too short or come twice
- [ALE-51](ale-51-raised-offset-stops-two-groups.md): raising `query_offset` can stop the rules of two groups for good
- [ALE-52](ale-52-revived-after-a-move.md): a paused node can revive an alert whose rule has moved
- [ALE-53](ale-53-a-reader-waits-for-a-deleted-group.md): a rule waited for good for a deleted group
- [ALE-54](ale-54-second-page-on-a-busy-node.md): on a busy node, an alert whose beginning came late paged twice
- [ALE-55](ale-55-more-seeds-that-differ.md): edits in quick succession could repeat a page, or spoil a series
- [ALE-56](ale-56-sieges-that-page-again.md): after minutes of faults in a row, an alert could page once more
- [ALE-57](ale-57-a-move-to-a-shorter-offset.md): a rule that moved to a group with a shorter offset skipped the rows between
- [ALE-59](ale-59-a-waking-node-keeps-old-rules.md): a node that woke from a pause could catch up with its old rules
- [ALE-6](ale-6-a-state-that-lost-a-line.md): a state that had lost one of its lines stopped its group for good
- [ALE-60](ale-60-a-short-removal-that-no-node-saw.md): a short removal from a paused group leaves no staleness marker if no node saw it
- [ALE-61](ale-61-a-past-writer-closes-a-cycle.md): a rule's past group can close a cycle, which reverses the order of two groups
- [ALE-62](ale-62-a-replay-of-a-cycle.md): a replay paged with no late row, if its sources read each other
- [ALE-63](ale-63-an-edit-through-a-small-node.md): an edit through a node without room for the file made its groups anew
- [ALE-64](ale-64-a-repeated-end-cut-a-successor.md): a deleted group's old end cut its successor's page
- [ALE-65](ale-65-three-seeds-that-differ.md): a rule that left its group and came back paged again, or recorded a sample too many
- [ALE-7](ale-7-links-between-rules-and-memory.md): the links between rules were in no budget
- [ALE-8](ale-8-a-deleted-group-and-a-stall.md): a deleted group lost its last alerts to a stall of the store
- [ALE-9](ale-9-one-alertmanager-dead-and-one-back.md): an alert paged nobody if the only Alertmanager that had it died
- [alerts-2](alerts-2-an-edit-fired-an-untouched-namesake.md): an edit to one rule fired a namesake whose `for` had not run out
- [alerts-3](alerts-3-a-relabelled-rule-left-a-hole.md): adding a label to a recording rule left a hole in its metric
- [alerts-4, alerts-5](alerts-4-a-newcomers-rows.md): a rule that came into a paused group had rows twice, or lost them
- [alerts-6](alerts-6-an-outage-reset-a-timer.md): after an outage a pending alert lost its timer, and a second restart paged falsely
- [alerts-7](alerts-7-a-late-row-just-after-an-edit.md): a late row fired nothing if its only evaluation came just after an edit
- [alerts-8](alerts-8-a-late-row-on-a-bridge.md): a late row fired nothing in the time that a move to a shorter offset had skipped
- [audit-1](audit-1-a-limit-that-is-set-again.md): a series limit that was removed and set again refused established series
- [audit-3](audit-3-a-missing-object-holds-up-no-lift.md): a missing segment held up no lift, and its deleted rows came back with it
- [audit-4](audit-4-a-large-metric-lost-its-places.md): a new series limit refused the established series of a metric that was too large to list
- [audit-5](audit-5-a-fast-keeper-freed-all-places.md): a keeper with a fast clock freed all places under a series limit
- [audit-6](audit-6-remote-write-refused-a-content-type.md): remote write got 415 under some content types
- [backups-1](backups-1-a-rollback-pushes-out-the-backups.md): a bucket that was rolled back pushed out the backups of what it had lost
- [backups-2](backups-2-one-wrong-clock-drops-all-backups.md): one run with a wrong clock dropped all earlier backups, and misdated all later ones
- [backups-3](backups-3-a-salvage-believes-any-jump.md): a salvage of an old store expired its rows at once
- [backups-4](backups-4-a-slow-link-moves-no-block.md): over a slow link, a backup copied no large block and blamed the bucket
- [backups-5](backups-5-a-backup-that-is-dropped-during-its-restore.md): a backup that was dropped meanwhile was called damaged
- [backups-6](backups-6-a-salvage-across-two-lifts.md): a salvage across several lifts brought deleted rows back
- [blind-1, blind-2](blind-1-a-restart-behind-a-proxy-pages.md): a proxy's 502 was taken for a hidden status, and its hanging up was not
- [blind-3](blind-3-a-late-alert-at-a-split.md): a late row's alert was lost if it fired only at the time of a split
- [blind-4](blind-4-a-copy-that-became-an-heir.md): a late row's alert was lost after its rule had moved in two steps
- [bounds-1](bounds-1-the-bound-paged-falsely.md): after 6 minutes of flapping, rules paged falsely and without a mark
- [bounds-3](bounds-3-probes-made-outages.md): a node's own slow probes passed for outages
- [BUC-10](buc-10-a-removed-folder-of-drafts.md): a local store took no writes once its folder of drafts was removed
- [BUC-11](buc-11-listings-that-ignore-their-start.md): a store whose listings ignore start-after passed the probe
- [BUC-12](buc-12-a-rebuild-left-the-checkpoint-halted.md): a repair that met another version's block left the checkpoint halted
- [BUC-16](buc-16-a-repair-left-no-retention-mark.md): a repaired checkpoint that was put back brought back a shorter retention
- [BUC-17](buc-17-puts-that-fail-for-good-take-the-probes.md): puts that fail for good keep a sound one from noticing that the bucket is back
- [BUC-19](buc-19-a-node-on-a-copy-joined-the-original.md): a node on a copy of the bucket joined the original's cluster, which then lost acknowledged writes
- [BUC-2](buc-2-delete-markers.md): with versioning on, delete markers kept every node from starting
- [BUC-20](buc-20-a-repair-came-before-the-nodes-objected.md): a repair straight after a restore under running nodes found no damage, and the cluster stayed down
- [BUC-21](buc-21-a-new-store-amid-a-restore.md): a node that started amid a restore made a new store, whose writes the rest of the restore destroyed
- [BUC-22](buc-22-a-killed-repair-named-no-loss.md): a repair that was killed never said what it had given up
- [BUC-24](buc-24-a-lane-with-only-its-second-registration.md): a lane with only its second registration stops a leader of c82c954
- [BUC-25](buc-25-a-spoilt-reply-taken-for-damage.md): a reply that was damaged on its way was taken for a damaged object
- [BUC-26](buc-26-throttling-by-kms-was-final.md): throttling by KMS was taken for a final refusal
- [BUC-3](buc-3-vanished-registration.md): a lane whose registration vanished early was left out of strong reads
- [BUC-4](buc-4-repair-after-a-restore.md): after a restore under running nodes, repair threw away commits that the snapshot held
- [BUC-5](buc-5-full-disk.md): a full disk stopped a `file://` store, and Pail could not free any of it
- [BUC-6](buc-6-a-hedged-part-under-kms.md): under SSE-KMS, one stalled reply failed a large upload
- [BUC-8](buc-8-an-old-policy-opened-the-store.md): a policy from before authentication opened the store when it was put back
- [BUC-9](buc-9-open-nodes-that-never-heard.md): an open leader that could not read the policy stayed open, and so did all nodes if it was corrupt
- [CHK-1](chk-1-tail-skips-lines-stamped-ahead.md): a live tail never sends a stored line that is stamped over a minute ahead
- [CHK-10](chk-10-an-old-node-forgets-a-series-that-moved.md): in a long upgrade, an old node refuses an established series that had moved to new nodes
- [CHK-2](chk-2-many-blocks-left.md): one run left more blocks in the bucket than the witness allows
- [CHK-4](chk-4-series-limit-outlasts-the-client.md): a write of a tenant with a series limit was refused only after the client's 20 s
- [CHK-6](chk-6-rate-with-a-slow-keeper.md): a tenant could pass its rate while the node that keeps its count was slow
- [CHK-7](chk-7-an-upgrade-forgot-the-active-series.md): an upgrade forgot which series had a place
- [clients-1](clients-1-a-field-hides-an-attribute.md): a log record's attribute is thrown away if a field has its name
- [clients-10](clients-10-a-span-in-another-order.md): a span that is retried with its attributes in another order counts twice
- [clients-11](clients-11-an-sdk-drops-spans-at-the-default-flush.md): at the default flush delay, an SDK drops a quarter of 2,000 spans a second
- [clients-12](clients-12-import-resumes-past-refused-rows.md): a killed import resumes past refused rows
- [clients-13](clients-13-labels-that-clash.md): Loki labels that clash once cleaned get their stream refused
- [clients-14](clients-14-a-histogram-with-a-nan-counts-twice.md): a delta histogram with a NaN counts twice on a retry
- [clients-15](clients-15-an-ended-histogram-lives-on.md): through remote read, a histogram that has ended lives on
- [clients-16](clients-16-remote-read-of-counters.md): through remote read, a pair's counter seems to be reset, and deltas have no rate
- [clients-17](clients-17-retries-on-a-dead-connection.md): behind a balancer, the Go client sends every retry to a frozen node
- [clients-18](clients-18-write-logs-wraps-a-far-time.md): `WriteLogs` stores a time in the wrong unit in an arbitrary year
- [clients-19](clients-19-grpc-ends-with-internal-after-a-pause.md): after a long pause, gRPC writes end with INTERNAL
- [clients-2, reports-3](clients-2-import-merges-own-replica-labels.md): `--replica-label` merges series that have their own label of that name
- [clients-3, reports-6](clients-3-import-match-on-external-labels.md): by remote read, `--match` imports the wrong part
- [clients-4](clients-4-warnings-are-dropped.md): the commands and the Go client drop an answer's warnings
- [clients-5](clients-5-a-span-loses-its-error-attribute.md): `pail trace --json` loses an attribute named `error`
- [clients-6, reports-4](clients-6-import-doubles-otlp-series.md): an import doubles the series of an OTLP sender without an instance id
- [clients-7, outside-8](clients-7-import-disputes-histograms.md): an import causes false warnings on native histograms
- [clients-8](clients-8-import-under-a-rate-limit.md): under a rate limit, the import of a block never ends
- [clients-9](clients-9-follow-returns-to-a-frozen-node.md): `Follow` goes back to a frozen node
- [cluster-1](cluster-1-a-new-right-damages-the-policy-for-old-nodes.md): a credential with a new right makes nodes of 872a33df ignore revocations
- [cluster-2, cluster-5, cluster-6](cluster-2-listed-series-take-places.md): listed series take places that no client uses
- [cluster-3](cluster-3-a-long-variable-no-longer-fits.md): a variable of 5,000 values no longer fits over many tenants
- [cluster-4](cluster-4-a-pause-excuses-a-revoked-secret.md): after a pause of just over 10 s, a revoked secret works for 7 s
- [cluster-7](cluster-7-an-any-read-with-a-token-fails.md): in an outage, an `any` read with a token fails if its tenant has a deletion
- [COL-1](col-1-retries-overload-a-slow-store.md): retries kept a slow store overloaded for good
- [COL-3](col-3-leaders-stay-apart.md): after a partition, several leaders stayed apart while the store was busy, and kept it busy
- [COL-4](col-4-proofs-after-an-outage.md): after an outage, a node that made its own proofs refused every read for as long as reads kept coming
- [COL-5](col-5-searches-through-many-nodes.md): searches that came through many nodes were not refused in an overload, and most timed out
- [COL-6](col-6-trace-charged-twice.md): a trace of 4 MB was acknowledged, and got 422 from a node of 512 MiB
- [COL-7, PRO-6](col-7-exit-status.md): SIGTERM ended a node with status 1 though it had lost nothing
- [connect-1](connect-1-an-import-takes-a-restart-for-an-overlap.md): an import from another Pail took a clean restart for an overlap
- [connect-3](connect-3-an-import-takes-an-attribute-for-a-scope.md): an import from another Pail took a point's own `otel_scope_name` for its sender's
- [connect-4](connect-4-an-import-that-matches-a-scope.md): an import that selects by `otel_scope_name` counted OTLP series twice
- [connect-5](connect-5-an-import-after-senders-moved.md): an import hid a live sample of colliding senders that had moved one by one
- [connect-6](connect-6-an-import-from-an-older-pail.md): an import from a Pail of 872a33df counted colliding senders twice
- [copies-1](copies-1-a-copy-across-a-lift.md): a copy that was made across a lift brings deleted rows back
- [copies-1](copies-1-a-line-that-passes-without-the-text.md): a cut copy hid lines that pass a filter without having its text
- [copies-2](copies-2-a-node-remembers-an-undone-lane.md): after a restore, a node waits for a commit that only it remembers
- [copies-3](copies-3-an-unflushed-copy-escapes-the-purge.md): an older copy that is not flushed yet escapes a purge by `flags_2`
- [copies-5](copies-5-a-cursor-after-a-raised-retention.md): a live tail skips expired lines in silence once the retention has been raised
- [copies-6](copies-6-a-preview-counts-the-poorer-copy.md): a deletion removes lines that its preview did not count
- [copies-7](copies-7-a-slashed-service-among-many.md): among many services, one with a slash gives its errors to another
- [copies-8](copies-8-a-lost-record-takes-in-deleted-rows.md): a lost record was made again of a segment from before a lift
- [core-1](core-1-a-query-of-two-rounds.md): compaction makes a query of two rounds fail at every try
- [core-2, recovery-2](core-2-the-backlogs-hour-is-minutes.md): the backlog's hour can be five minutes
- [core-3](core-3-any-reads-fail-after-a-lane-retired.md): in an outage, `any` reads fail if a lane has lately retired
- [core-4](core-4-cut-links-stop-compaction.md): when the leader reaches no query node, nothing is compacted
- [core-5](core-5-a-side-forgets-its-own-nodes.md): the smaller side of a partition loses sight of its own nodes
- [core-6](core-6-a-missing-block-stops-merges.md): one missing block stopped its shard's merges after a restart
- [core-7](core-7-hand-overs-pass-a-flushers-memory.md): hand-overs take a flusher to twice its memory
- [core-8](core-8-a-slow-flusher-holds-up-its-zone.md): one flusher with a slow way to the bucket holds up its zone
- [core-9](core-9-a-larger-query-node-gets-writes-refused.md): giving one query node more memory gets writes refused
- [crews-1](crews-1-a-stand-in-lost-the-place-to-a-cold-node.md): a spare that had stood in lost the flusher's place to a node without lanes
- [disk-1](disk-1-a-draft-that-outlived-its-rows.md): a half-made copy in `--cache-dir` could keep purged rows
- [disk-2](disk-2-a-hung-disk-kept-a-node-from-exiting.md): a disk that hung kept a node from exiting
- [DOC-1](doc-1-client-cannot-be-fetched.md): `go get pail/client` fails
- [DOC-2](doc-2-example-is-no-whole-program.md): the client's example was not a whole program
- [DOC-3](doc-3-runbook-names-no-pod.md): the runbook named a pod that does not exist
- [DOC-4](doc-4-journal-admits-a-gone-bug.md): the journal admitted a bug that was gone
- [DOC-6](doc-6-examples-name-no-demo-service.md): the guides' queries found nothing in the demo
- [doors-1](doors-1-a-longer-mark.md): 872a33df took the mark for corrupt once it listed revocations
- [doors-2](doors-2-a-restore-in-key-order.md): a slow restore under running nodes brought revoked credentials back
- [doors-3](doors-3-a-lift-beside-new-nodes.md): a lift that 872a33df serves beside running new nodes gets no note
- [doors-4](doors-4-new-marks-outlast-a-rollback.md): marks that outlast a rollback to 872a33df stop the next upgrade
- [doors-5](doors-5-a-change-to-a-restored-policy.md): a change to a restored policy revived revoked credentials
- [doubles-1](doubles-1-a-doubled-block-waits-for-a-repair.md): a block in which 872a33df has doubled lines counts them twice until a repair
- [drills-1](drills-1-repair-believes-cut-replies.md): behind a link that cuts replies, repair gave up sound blocks
- [drills-2](drills-2-commands-spin-on-weak-etags.md): behind a link that weakens or strips ETags, commands never ended
- [drills-4](drills-4-a-rare-refusal-fires-no-alert.md): PailSeriesRefused never fired for a job that runs less often than every 5 minutes
- [drills-5](drills-5-a-rollback-spares-rows-deleted-by-scope.md): after a rollback, rows that were deleted by scope were never purged, and were reported as gone
- [drills-6](drills-6-a-deletion-before-the-upgrade.md): a deletion under 872a33df still stops late rows from firing alerts after the upgrade
- [drills-7](drills-7-the-alert-missed-dropped-rows.md): PailTailMemoryShort stayed quiet while a node dropped its cached rows every minute
- [E1](e1-a-new-rule-missed-its-offset.md): a rule that came with a higher offset missed the rows inside it
- [expiry-1](expiry-1-rows-outlive-a-short-retention.md): rows and alerts' state outlive a tenant's shorter retention
- [export-1](export-1-an-export-outlives-its-credential.md): an export outlives its credential
- [export-2](export-2-a-broken-line-and-a-zero.md): an import took a file with a broken line, and dropped the sign of zero
- [export-5](export-5-a-slow-reader-is-cut-off.md): an export was cut off though its client kept reading
- [fifth-1](fifth-1-a-tail-repeats-a-write-after-a-lift.md): a live tail repeated the lines of a write that was sent again after a lift
- [fifth-2](fifth-2-the-default-query-size-stops-rules.md): the default query size kept rules from their states
- [fifth-4](fifth-4-a-standing-deletion-stops-sql.md): while a trace's deletion stood, the SQL views failed most of the time
- [fifth-5, fifth-6](fifth-5-commands-lose-credentials-of-format-4.md): commands lost credentials that the migration had yet to rewrite
- [flaps-1](flaps-1-a-bucket-that-is-seldom-up.md): a bucket that is up for only a few seconds at a time stops all rules
- [FLE-2](fle-2-ports-used-up.md): a thousand nodes on one machine used up the ports that lead to a slow store
- [FLE-3](fle-3-a-cut-off-node-was-slow-to-refuse.md): a node that was cut off from a large cluster took up to 5.4 s to send its clients elsewhere
- [graphs-1](graphs-1-a-kept-graph-loses-a-warning.md): a graph that was asked for again lost the warning about two senders
- [graphs-3](graphs-3-a-cheaper-refresh-warned-less.md): a refresh without the overlap lost warnings that it had given before
- [guards-1](guards-1-lz4-overflows-the-stack.md): one lz4 write of 32 KB ends a node
- [guards-2](guards-2-a-refused-answer-is-built.md): a TraceQL answer that was refused for its size is built anyway
- [guards-3](guards-3-deletions-pass-every-nodes-memory.md): one tenant's deletions took every node past its memory
- [guards-4](guards-4-one-purge-stops-all-merges.md): one long purge stopped all of a node's merges
- [guards-5](guards-5-carriage-returns-in-a-rule-file.md): a rule file with carriage returns took a node far past its memory
- [guards-6](guards-6-a-query-across-tenants-has-no-bound.md): one query across tenants has no bound on its scans
- [guards-7](guards-7-deletions-stop-all-flushes.md): many deletions stopped every tenant's flushes
- [guards-8](guards-8-rules-that-could-not-be-listed.md): rules that the ruler API had accepted could not be listed by it
- [guards-9](guards-9-rule-files-compiled-unpaid.md): rule files compiled their regular expressions unpaid
- [hour-1](hour-1-a-listing-waits-for-an-ended-asking.md): a listing waited for a load that would never begin
- [hour-2](hour-2-a-load-without-a-limit.md): while the bucket hung, a metric's first graph waited for its whole timeout
- [import-1](import-1-the-box-misses-an-id-with-a-hex-part.md): the box misses a request id that has a long hexadecimal part
- [import-10](import-10-more-that-an-import-passes-over.md): an import passes over linked blocks, a folder named `thanos`, and a repeated label
- [import-11](import-11-a-shared-client-keeps-reconnecting.md): a shared Go client opens a connection for most writes
- [import-2](import-2-a-lines-context-is-out-of-order.md): a line's context is out of order beside a stream with one more label
- [import-3, import-4, import-5](import-4-an-import-spoils-another-pods-series.md): the first fix of clients-6 wrote one pod's samples into another's series
- [import-6](import-6-services-still-hides-errors.md): Services still shows about 0% errors for some failing services
- [import-7](import-7-a-dead-node-hides-a-rate-limit.md): under a rate limit, an import fails if one of its nodes is down
- [import-8](import-8-a-small-import-asks-for-everything.md): an import of one series asks its source for all of them
- [import-9](import-9-a-reload-keeps-a-revoked-tenants-views.md): if a reload finds a secret revoked, the next tenant gets its views
- [inputs-1, inputs-2](inputs-1-harmless-requests-were-refused.md): Thanos's query frontend and Jaeger's page got 400
- [K16, E2](k16-colliding-senders-retry-across-the-upgrade.md): colliding senders that retry across the upgrade count twice
- [K20, core-17](k20-listings-outside-their-range.md): a listing names streams, services or operations that have no row in its range
- [K22](k22-traceql-across-tenants.md): across tenants, TraceQL sees each tenant's part of a trace alone
- [K24](k24-evaluations-that-are-left-out.md): an evaluation that is left out loses its alert
- [K25](k25-texts-that-are-not-kept.md): after over 32 edits, a late evaluation has the wrong text
- [K3](k3-a-bare-not-found-on-google.md): a proxy's bare 404 counts as an absent object on Google's store
- [K31](k31-a-rule-about-metrics-runs-as-logql.md): a rule about a service's metrics can run as LogQL
- [K33](k33-a-deleted-tenants-rules-write.md): a deleted tenant's rules went on writing
- [K34, W66, W67](k34-a-tenants-admin-sees-all-tenants.md): a tenant's admin sees all tenants, and the scraper's secret can delete
- [K36](k36-many-tenants-scans-pass-memory.md): the scans of many tenants took a node past its memory
- [K4](k4-googles-wording.md): Pail went by how Google words its errors
- [K49](k49-both-copies-of-the-identity.md): a store that has lost both `store` and `witness` cannot be mended
- [K52](k52-a-write-waits-at-the-door.md): on a starved ingester a write waited up to 12 s at the door
- [K53](k53-a-large-side-refuses.md): a node on a large side of a partition refused though it need not
- [K54](k54-a-slow-node-kept-its-rule-groups.md): a slow query node kept its rule groups
- [K57](k57-a-state-expired-between-evaluations.md): a group's state could expire between two evaluations
- [K58](k58-fsck-and-digests.md): fsck passed a wrong digest, and a missing second registration
- [K62](k62-flushes-that-were-bound-to-be-rejected.md): a flush of a backlog went on after another had won, and all its parts were rejected
- [K8](k8-a-wrong-time-on-a-whole-minute.md): a time that lacks a digit is stored in the 1970s if it falls on a whole minute
- [K9](k9-two-series-with-one-id.md): two series with equal ids are taken for one
- [keeper-1](keeper-1-an-end-in-the-future.md): an end that lay in Alertmanager's future resolved nothing
- [keeper-2](keeper-2-a-corrected-clock-stopped-rules.md): a clock that was set back stopped rules
- [keeper-3](keeper-3-an-alert-outlasted-a-corrected-clock.md): an alert that fired under a fast clock was not resolved
- [keeper-4](keeper-4-a-slow-clock-backdates-an-edit.md): an edit from a machine with a slow clock applies to the past
- [keeper-5](keeper-5-a-slow-node-showed-old-alerts.md): a node with a slow clock listed old alerts
- [keeper-6](keeper-6-swept-commits-count-as-lost.md): after a recent backup is copied over the bucket, repair takes swept commits for lost
- [keeper-7](keeper-7-a-cursor-past-the-retention.md): a live tail whose cursor is older than the retention skips lines in silence
- [keeper-8](keeper-8-a-new-limit-refuses-established-replicas.md): a new series limit refuses established series that have a replica label
- [keeper-9](keeper-9-a-restored-block-rests-for-an-hour.md): a block that is put back holds a deletion up for an hour
- [lasts-1](lasts-1-a-raw-block-with-more-labels.md): another source's raw block hides that a source was not imported
- [LDR-1](ldr-1-lead-taken-without-reading-the-checkpoint.md): a node that could not reach the leader took the lead although the checkpoint was going on
- [LDR-2](ldr-2-a-few-bytes-moved-a-shard.md): a few bytes of cached rows moved a shard in an idle cluster
- [LDR-3](ldr-3-a-core-that-was-given-back-stayed-taken.md): a core that was given back at once stayed taken for 50 ms, and its cost moved shards
- [ledger-1](ledger-1-a-deletion-refuses-a-token-in-an-outage.md): in an outage, an `any` read with a token is refused if its tenant has a deletion
- [ledger-2](ledger-2-one-damaged-reply-fails-the-probe.md): one damaged reply makes a starting node call a sound store unfit
- [lifts-1](lifts-1-a-second-repair-purges-newer-rows.md): a repair that is killed and run again purges the rows since a lift
- [lifts-2](lifts-2-an-unread-block-keeps-deleted-rows.md): a restored block that repair cannot read for a moment keeps its deleted rows
- [lifts-4](lifts-4-an-old-node-cannot-read-the-mark.md): 872a33df takes the retention's longer mark for an absent one
- [lifts-5](lifts-5-a-note-of-a-note.md): a second repair purges the rows since a lift that 872a33df served
- [lines-1](lines-1-an-annex-changes-the-stamp.md): a push without times counts twice across the upgrade if some of its labels clash
- [lines-2](lines-2-long-hidden-attributes.md): a write with long attributes of a field's name counts twice across the upgrade
- [lines-3](lines-3-outlines-between-two-releases.md): a search that is read in pages fails while nodes of two releases run
- [lines-4](lines-4-a-deleted-line-comes-back.md): a line that is deleted by a kept attribute comes back from the copy that 872a33df stored
- [lines-5](lines-5-the-end-of-a-stack-trace-came-first.md): a stack trace that one push has whole is scrambled if an earlier push had only its end
- [lines-6](lines-6-a-hidden-attribute-counts-twice.md): a record of 700 kB is rejected if its long attribute has a field's name
- [lines-7](lines-7-arithmetic-on-an-array.md): TraceQL's arithmetic on an array takes a node past its memory
- [links-1](links-1-a-rollback-purges-one-copy.md): after a rollback, a line that was deleted by `flags_2` comes back, and is reported as gone
- [links-2](links-2-a-cache-of-absences.md): a gateway that caches only 404s passed the probe
- [links-3](links-3-etags-with-a-suffix.md): behind a link that adds a suffix to ETags, commands still never ended
- [links-4](links-4-each-survey-read-all-blocks.md): each look at a deletion by scope read all its blocks again
- [links-5](links-5-a-copy-with-only-the-witness.md): a backup that lacks `catalog/` brings back rows whose deletion was lifted
- [LOG-1, LOG-4, RUL-18](log-1-live-tail-misses-lines.md): a live tail missed lines, and `Follow` missed more when its node restarted
- [LOG-10](log-10-retries-that-counted-twice.md): two kinds of retried log write counted twice
- [LOG-11](log-11-number-label.md): one label that was a number cost a Loki push all its streams
- [LOG-12](log-12-two-tags-of-one-key.md): a trace search with two tags of one key obeyed only the last
- [LOG-13](log-13-nested-attribute-as-otlp.md): a deeply nested attribute made its trace 500 as OTLP JSON
- [LOG-14](log-14-footers-unpaid.md): a trace query read 64 footers at once, and paid for none
- [LOG-16](log-16-names-of-other-hours.md): a list of services for the last hour had those of five hours ago
- [LOG-18](log-18-a-write-cut-short-was-called-invalid.md): a log write that a node stopped decoding as it shut down got 400
- [LOG-19](log-19-a-push-retried-across-the-upgrade.md): a Loki push that is retried across the upgrade can count twice
- [LOG-5, MET-10](log-5-regexps-missed-matches.md): regular expressions missed what they match, or matched too much
- [LOG-6](log-6-json-index-took-another-value.md): `| json first="errors[0]"` returned another field's value
- [LOG-8](log-8-misspelt-push.md): a Loki push with misspelt keys got 204, and nothing was stored
- [LOG-9](log-9-names-cleaned-alike.md): of two attributes whose names were cleaned alike, one was dropped
- [logs-1](logs-1-order-under-two-scopes.md): one write's lines of one time lose their order under two scopes
- [logs-10, logs-11](logs-10-copies-that-differ.md): an answer depends on which copy of a write a scan meets first
- [logs-2, logs-3](logs-2-a-stack-trace-out-of-order.md): a stack trace that lies in several pushes comes back out of order
- [logs-4](logs-4-series-looks-back-one-hour.md): series looks back one hour, not six
- [logs-5](logs-5-ties-in-topk.md): ties in LogQL's topk go the wrong way
- [logs-6, reports-7](logs-6-spans-with-several-events.md): TraceQL's aggregates leave out spans with several events
- [logs-7](logs-7-late-lines-close-a-live-tail.md): a few late lines close a live tail, and its cursor never works again
- [logs-8](logs-8-a-filter-counts-a-retry-twice.md): with a filter, a push that was retried across the upgrade counts twice
- [logs-9](logs-9-a-call-that-never-was.md): the dependency graph shows a call that never was
- [marks-1](marks-1-a-mark-hid-a-caught-panic.md): a mark hid a panic that Pail had caught, or that ended a node
- [MEM-1](mem-1-a-large-write-beside-a-flush.md): the largest writes, one after another, took a small node past its memory
- [MEM-9](mem-9-a-stuck-shard-held-up-other-signals.md): on a tiny node, a shard of logs that could not flush got other signals' writes and reads refused
- [mends-1](mends-1-a-pairs-count-drifts.md): a pair's count drifts by more than one
- [mends-2](mends-2-irate-by-the-shortest-interval.md): `irate` goes by the shortest of the intervals that end together
- [mends-3](mends-3-far-deltas-empty-a-subquery.md): deltas far away emptied a graph's subquery of totals
- [mends-4](mends-4-exponential-histograms-and-their-extremes.md): exponential delta histograms that differ only in their extremes count once
- [mends-5](mends-5-an-import-doubles-senders.md): an import doubled senders that shared a window with recorded ids
- [mends-6](mends-6-a-short-first-delta.md): a third worker's short first delta inflates the others' rate
- [MET-1](met-1-histogram-sums-in-wrong-buckets.md): a sum of native histograms moved counts into the wrong bucket, or got 500
- [MET-11](met-11-typed-series-clash-depended-on-shards.md): series that differ only in `__type__` gave an error on one shard and a number on many
- [MET-12](met-12-odd-inputs-panicked.md): two odd inputs made a query panic, and get 500
- [MET-13](met-13-three-faults-of-the-api.md): three small faults of the Prometheus API
- [MET-15](met-15-rare-failovers-pass-their-bounds.md): two failovers in a thousand histories pass the bounds of hazard 37
- [MET-17](met-17-a-warning-that-depends-on-the-evaluator.md): a subquery's warnings depended on the evaluator
- [MET-18](met-18-negative-deltas-through-remote-read.md): through remote read, a negative delta looked like a reset
- [MET-19](met-19-workers-that-export-together.md): `irate` missed or doubled workers that export deltas at nearly the same time
- [MET-2](met-2-nan-threshold-hung-queries.md): one histogram made `sum(h)` spin a core until the node was restarted
- [MET-20](met-20-lost-exports-end-a-worker.md): a worker whose exports were lost for over five minutes stopped counting at once
- [MET-21](met-21-three-rare-histories.md): three rare histories break the rules for several senders
- [MET-22](met-22-an-import-doubles-a-sender-that-resumes.md): an import doubles a sender that resumes at a window's edge
- [MET-24](met-24-workers-that-begin-together.md): `irate` was hundreds of times too high for workers whose deltas began together
- [MET-25](met-25-a-pairs-deltas-get-the-wrong-intervals.md): the deltas of a pair get the other server's intervals
- [MET-26](met-26-a-pair-loses-deltas-at-a-failover.md): a pair loses deltas at a failover
- [MET-27](met-27-a-delta-follows-another-senders.md): a delta is taken to follow that of another sender
- [MET-28](met-28-a-lone-delta-whose-start-is-fixed.md): a lone delta whose start is fixed counts too little
- [MET-6](met-6-long-windows-ran-past-timeout.md): a function over a long window ran on long after its timeout
- [MET-7](met-7-otlp-could-not-be-stopped.md): an OTLP request of 68 KB held a core for 16 s, and could not be stopped
- [MET-8](met-8-one-bad-thing-cost-valid-rows.md): one bad thing in an OTLP request cost valid rows, or was miscounted
- [MET-9](met-9-gauge-exemplars-dropped.md): the exemplars of an OTLP gauge were acknowledged and dropped
- [metrics-1, review-2](metrics-1-deleted-labels-are-listed.md): listings show deleted names and values after a shard has split
- [metrics-10](metrics-10-the-cache-confuses-two-queries.md): the cache answers one query with another's result
- [metrics-11](metrics-11-workers-deltas-are-weighed-wrongly.md): the increase of several workers' deltas is off by a third
- [metrics-12](metrics-12-two-series-with-equal-labels.md): two series have equal labels, and remote read drops one
- [metrics-13](metrics-13-a-bad-factor-panics.md): a bad parameter of a function gives a panic and 500
- [metrics-14](metrics-14-cardinality-counts-old-pairs-twice.md): cardinality counts an old pair more than once
- [metrics-2, reports-1](metrics-2-one-long-delta-shrinks-increase.md): one long delta shrinks the increase of all the others
- [metrics-3](metrics-3-a-pair-counts-episodes-twice.md): a healthy pair counts one sample too many for each episode
- [metrics-4](metrics-4-a-pair-holds-an-old-value.md): after a failover, a graph holds the dead server's last value
- [metrics-5, rules-11, senders-4](metrics-5-a-pairs-own-counters-leap.md): the rate of a pair's own counters leaps
- [metrics-6](metrics-6-the-evaluators-differ-on-a-pair.md): the two evaluators disagree about a pair
- [metrics-7](metrics-7-slow-senders-become-one.md): an instant query shows one of two slow senders
- [metrics-8](metrics-8-a-dead-sender-counts-in-a-graph.md): a graph counts a dead process beside its successor
- [metrics-9](metrics-9-a-renamed-scope-counts-twice.md): a restart with a renamed scope counts twice
- [narrow-1](narrow-1-a-dotted-name-hid-only-spans.md): a selector with a dotted name hid spans, and showed the same team's lines and series
- [narrow-2](narrow-2-metadata-of-a-similar-name.md): a narrowed reader saw the metadata of another team's metric with a similar name
- [operator-1, restore-4](operator-1-a-lift-never-ends.md): a deletion could not be lifted while its rows kept coming
- [operator-11](operator-11-repair-blames-a-bad-link.md): repair gave up a sound block whose replies were damaged on their way
- [operator-12](operator-12-holes-are-filled-slowly.md): after a restore and a repair, reads failed for two minutes
- [operator-13](operator-13-repair-ends-too-soon.md): a repair straight after a restore ended before the nodes had objected
- [operator-14](operator-14-a-copy-reports-bytes-as-gone.md): on a copy, a deletion was gone while a segment had its rows
- [operator-15](operator-15-fsck-passes-a-damaged-stamp.md): fsck passed a damaged stamp
- [operator-16, outside-4](operator-16-drafts-keep-deleted-rows.md): unfinished uploads kept deleted rows after a wait
- [operator-17](operator-17-repair-throws-away-restored-blocks.md): repair threw away a restored snapshot's blocks
- [operator-2, operator-10](operator-2-copies-that-lie-apart.md): a merge writes two copies of a group into one block
- [operator-3](operator-3-a-live-copy-loses-rows-unnamed.md): the repair of a live copy named no loss, and rows were gone
- [operator-4](operator-4-deleting-a-long-trace.md): deleting a long trace takes twice the node's memory
- [operator-5, restore-2, restore-6](operator-5-a-woken-node-brings-back-deletions.md): a node that slept through a restore brought back undone deletions
- [operator-6](operator-6-an-orphan-holds-up-every-wait.md): one orphan segment held up every wait and lift
- [operator-7, restore-5, tools-9](operator-7-a-lift-shows-an-earlier-write.md): a lift shows a buffered write from before it
- [outside-1](outside-1-a-lost-renewal-of-credentials.md): one unanswered renewal of credentials stops a node for good
- [outside-2](outside-2-the-token-goes-to-the-bucket.md): with `?endpoint=`, a pod's identity token is posted to the bucket's server
- [outside-5](outside-5-anonymous-for-good.md): a node that starts without its source of credentials stays anonymous
- [outside-6, outside-3](outside-6-one-error-ends-a-page-of-deletions.md): on Google and Azure, one error ends a page of deletions
- [outside-7](outside-7-a-waiting-write-holds-the-connection.md): a refused tenant's writes hold up another's on one HTTP/2 connection
- [outside-9, outside-10](outside-9-a-409-was-taken-for-proof.md): a 409 was taken for an unfit store, or for an object
- [OVE-2](ove-2-one-signal-took-the-others-room.md): one commit could take a stuck signal into the room of the others, whose reads were then refused
- [OVE-3](ove-3-cores-that-other-processes-have.md): on a crowded machine a read was charged for the time that other processes had its core
- [OVE-4](ove-4-short-reads-through-many-nodes.md): an overload of short reads through many nodes was hardly refused, and starved the reads that had begun
- [OVE-5](ove-5-suspicion-multiplied-surveys.md): short of CPU, nodes suspected each other, and that multiplied the surveys and their requests
- [OVE-6](ove-6-long-reads-ended-too-late.md): in an overload through many nodes, the long reads that were let in all ended after their clients had left
- [OVE-7](ove-7-standbys-slowed-the-leader.md): after a restart of all nodes, every standby read the lanes of the dead, so the leader could not close them
- [page-1](page-1-live-view-leaves-lines-out.md): the live view leaves lines out in silence
- [page-1, page-2](page-1-the-live-view-began-anew.md): the live view missed lines after a break, and views lost the reader's place
- [page-10](page-10-cluster-hides-refusals.md): Cluster says that no write was refused while all are
- [page-11](page-11-graphs-that-mislead.md): some graphs mislead
- [page-12](page-12-a-limit-of-zero.md): `pail logs --limit 0` prints 100 lines
- [page-13](page-13-a-busier-metric-hides-errors.md): a busier metric without a status hides a service's errors
- [page-2](page-2-wrong-context.md): "Lines around this" shows the wrong lines
- [page-3](page-3-a-frozen-node.md): the page said that a frozen node was answering
- [page-3](page-3-the-box-misses-ids.md): the box finds nothing where the API finds the id
- [page-4](page-4-services-hid-failures.md): Services showed no errors for services that failed
- [page-4](page-4-the-form-cannot-compare.md): the form of traces answers "No traces" to a comparison
- [page-5, page-7](page-5-ids-in-lines.md): lines did not link to their traces, and longer ids hid the one that was sought
- [page-5](page-5-the-histogram-counts-outside.md): the histogram of logs counts lines outside the range
- [page-6](page-6-a-click-misses-lines.md): clicking a value misses matching lines
- [page-7](page-7-smaller-faults.md): a restart loses the reader's place, and smaller faults of the page
- [page-8](page-8-signing-out-leaves-a-tenant.md): signing out leaves one tenant's names and queries for the next
- [page-8](page-8-the-demos-errors.md): the demo's error lines led to traces without a failure
- [page-9](page-9-services-shows-no-errors.md): Services shows 0% errors for a service that fails half its requests
- [pages-1](pages-1-a-flood-resolved-cut-alerts.md): a growing flood resolved the alerts whose values had been cut
- [pages-3](pages-3-a-split-stalled-in-a-mixed-cluster.md): a split stalled its rule in a cluster that still had 872a33df
- [pages-4](pages-4-an-edit-after-a-deletion-paged.md): an edit just after a deletion paged for the deleted time
- [pages-5](pages-5-a-renamed-rule-beside-others-with-its-expression.md): a renamed rule lost rows beside others with its expression
- [pages-6](pages-6-edits-during-an-upgrade.md): rules that are reorganised during an upgrade lose alerts, or page twice
- [PAT-1](pat-1-minus-before-a-power.md): `-2 ^ 2` was 4 in LogQL
- [PAT-2](pat-2-parser-failed-after-a-flush.md): a row with much metadata could pass `| logfmt` in the tail, and fail it in a block
- [PAT-3](pat-3-refused-form-spoiled-its-connection.md): after one refused query, every request on the same connection got 503
- [places-1](places-1-an-upgrade-listed-again-and-again.md): in a rolling upgrade, a tenant at its series limit was listed every 4 s
- [places-2](places-2-a-keeper-without-the-bucket-refused.md): a keeper that had lost the bucket refused its own clients' new series
- [places-3](places-3-an-upgrade-revoked-a-secret.md): the upgrade from e9a7d868 revoked a secret that had been removed and added again
- [places-4](places-4-one-stall-slowed-new-series-for-good.md): after one stall of the bucket, writes with new series stayed slow
- [places-5](places-5-an-upgrade-refuses-established-series.md): in a rolling upgrade, series that were just accepted are refused as new
- [PQL-1](pql-1-otlp-zero-threshold-ignored.md): the zero threshold of an OTLP exponential histogram was lost
- [PQL-2](pql-2-zero-bucket-counted-twice.md): adding histograms of different schemas and zero thresholds counted observations twice
- [PQL-3](pql-3-wide-histogram-sums-hold-a-core.md): adding histograms with very many buckets held a core past the query's timeout
- [PQL-4](pql-4-limitk-picks-other-series.md): over several steps, `limitk` and the ties of `topk` may pick other series at each request
- [PQL-5](pql-5-buckets-inside-the-zero-bucket.md): a sum leaves out the counts of buckets that lie inside their own histogram's zero bucket
- [PQL-6](pql-6-a-limit-of-memory-blamed-compaction.md): a query that was stopped for the tails' memory at all eight starts was told that compaction had passed it
- [PQL-7](pql-7-one-tenant-held-up-cold-scans.md): while a cache warmed, one tenant's slow scan held up those of all others
- [PQL-8](pql-8-sort-by-label-could-not-be-stopped.md): `sort_by_label` over long labels could not be stopped, and took memory that nobody paid for
- [PQL-9](pql-9-a-name-from-label-replace-was-dropped.md): a name that `label_replace` had set was dropped again over a subquery
- [PRO-4](pro-4-the-age-of-an-any-read.md): an `any` read said that it was under a second old, and lacked older writes
- [PRO-5](pro-5-check-failed-a-healthy-cluster.md): `pail-lab check` failed a healthy cluster
- [PRO-7](pro-7-one-deadline-for-a-write.md): a keyed log write without timestamps was refused only after the client's 20 s
- [public-1, public-2, public-3](public-1-what-logql-makes-of-failed-and-parsed-lines.md): LogQL passes failed lines through typed filters, cannot count them, and misnames parsed fields
- [public-4, public-9, public-10, page-6](public-4-what-a-decoder-overwrote-or-misread.md): an attribute is overwritten, a level is misread, a name is unreadable, and a wrong histogram is taken
- [public-5, public-6](public-5-what-grafana-reads-of-traces.md): a long trace fails a search in Grafana, and compare() has no totals
- [public-7](public-7-the-list-of-rules-passes-over-match.md): `/api/v1/rules` passes over `match[]`
- [REA-1, REA-8, WRI-16](rea-1-requests-waited-for-each-other.md): a query waited for memory that would never be free
- [REA-10](rea-10-the-age-of-a-read-that-had-failed.md): an `any` search of traces also stated the age of an attempt that had failed
- [REA-2, PRO-3](rea-2-a-replica-without-the-bucket.md): one query node that lost the bucket hung half of all reads of blocks, which then got 422
- [REA-3](rea-3-query-sent-whole-for-each-sum.md): one PromQL query took every query node to three times its memory
- [REA-4](rea-4-a-long-search-loses-its-blocks.md): a long search failed because compaction deleted its blocks
- [REA-5](rea-5-replies-were-charged-too-late.md): a few searches took the node that they came in by far past its memory
- [REA-6](rea-6-a-flood-filled-the-tail-for-all.md): one tenant's flood through an ingest-only node got other tenants' reads refused
- [REA-7](rea-7-impatient-clients-were-an-overload.md): a slow bucket and clients that gave up got a tenant's other reads refused for want of CPU
- [REA-9](rea-9-announced-commits-passed-the-limit.md): announced commits grew a tail past its limit
- [record-1](record-1-a-new-series-limit-refuses-established-series.md): a series limit that is set during a flood refuses the established series
- [record-2](record-2-a-woken-node-honours-a-revoked-secret.md): a node honours a revoked secret on waking from a pause
- [record-3, record-4](record-3-an-owner-without-the-bucket-keeps-its-shard.md): a node that has lost the bucket keeps its shards, and is still sent writes
- [record-5](record-5-a-paused-node-answers-400.md): after a pause, a node answers a valid query with 400
- [record-6](record-6-sigterm-cuts-the-scans-of-peers.md): SIGTERM cuts the scans that a node runs for its peers
- [recovery-1](recovery-1-the-window-stays-shut.md): after both owners are lost, an idle node loads a shard one commit at a time
- [recovery-4](recovery-4-waiting-ingesters-took-the-cores.md): in an outage of the bucket, ingesters that waited for each other took all the cores
- [reference-1](reference-1-a-split-lost-alerts.md): splitting or joining rules could skip rows, end an alert or leave it to expire
- [reference-2](reference-2-late-rows-across-edits.md): late rows from before an edit were lost, or cut another page
- [reference-3](reference-3-smaller-faults-at-edits.md): a moved alert was not repeated, and two false late alerts
- [reference-4](reference-4-late-rows-across-edits-paged-twice.md): late rows across an edit paged twice, or not at all
- [reference-5](reference-5-a-repeat-was-left-out.md): the last repeat before a delayed end was left out
- [reference-6](reference-6-more-seeds-that-disagreed.md): more worlds in which late rows or a split paged wrongly
- [relays-1](relays-1-waiting-writes-were-read-in-vain.md): under a backlog of gRPC writes, a node stored 0.4 times what 872a33df did
- [relays-2](relays-2-a-full-window-closed-its-connection.md): valid gRPC writes ended with a reset connection
- [relays-3](relays-3-waiting-writes-got-reads-refused.md): writes that waited over HTTP/2 got their tenant's reads refused
- [relays-4](relays-4-retries-on-idle-connections.md): behind a balancer, the Go client spends its retries on idle connections to a frozen node
- [reports-10](reports-10-an-empty-duration.md): a valid resource with an empty duration was refused
- [reports-11](reports-11-a-tag-named-status.md): Tempo's search by tags cannot see attributes named status or kind
- [reports-12](reports-12-escapes-in-json.md): rules in valid JSON were refused for an escape
- [reports-2, senders-11](reports-2-misplaced-rules-vanished.md): a file with a misplaced key, or with nothing in it, took rules away in silence
- [reports-5](reports-5-a-repeated-flag.md): only the last of a repeated flag counts
- [reports-8, restore-1](reports-8-deletions-refuse-far-times.md): deletions refused times that Prometheus takes
- [reports-9](reports-9-a-deletion-refuses-the-scope.md): a series cannot be deleted by its otel_scope_name
- [RES-1](res-1-evaluations-lost-to-the-bucket.md): an alert was lost if its query waited 2 minutes for the bucket, or met a block that was later put back
- [RES-10](res-10-no-room-for-one-alert.md): other tenants left no room for one alert, or held it up
- [RES-11](res-11-terminal-escapes.md): a rule group's name steered the terminal of whoever ran `pail rules list`
- [RES-12](res-12-a-stranded-node-said-ready.md): a node that could do nothing said that it was ready
- [RES-2](res-2-rules-outran-compaction.md): one tenant's recording rules got the other tenants' reads refused
- [RES-4](res-4-a-large-batch-blocked-all.md): if a proxy refused a large batch of alerts, none was ever sent
- [RES-6](res-6-a-lowered-rate-was-lifted.md): to lower a tenant's rate lifted it altogether for up to 10 s
- [RES-7](res-7-more-alerts-than-the-limit.md): a group held more than its 4 MiB of alerts, and then an alert could not end
- [RES-8](res-8-dropped-after-a-long-fault.md): after a long fault an alert was dropped, and nothing counted it
- [RES-9](res-9-late-alert-missed-a-new-node.md): PailRulesLate did not fire when a new node left evaluations out
- [restores-1](restores-1-a-frozen-nodes-record.md): a frozen old node can damage a store that was restored onto its prefix
- [review-1](review-1-a-count-of-one-pod.md): a count of one pod makes later counts count a retried write twice
- [routing-1](routing-1-an-end-that-spoke-for-another-alertmanager.md): one Alertmanager's receipt of an end spoke for another that still held the alert
- [routing-2, routing-3](routing-2-a-policy-that-is-lost-or-unread.md): a lost policy sent a tenant's alerts to the shared Alertmanager, and an unread one stopped all pages
- [routing-4](routing-4-a-renamed-file-counted-spans-twice.md): renaming the file of span metrics, or one of its groups, counted spans twice
- [routing-5](routing-5-a-move-lost-the-rows-of-an-overrun.md): a rule that moved lost the rows of an evaluation that its new group had made without it
- [routing-6](routing-6-two-moves-in-a-pause-skip-rows.md): a rule that moved twice within a pause could leave rows between two windows
- [RUL-1, PRO-2](rul-1-alerts-on-another-groups-series.md): after an outage, an alert on a series that another group records was never raised
- [RUL-10](rul-10-a-redirect-counted-as-delivery.md): a redirect in front of Alertmanager counted as delivery
- [RUL-11](rul-11-a-lost-index.md): a missing `rules/index` was taken for a store without rules
- [RUL-12](rul-12-a-stuck-group-moved-no-metric.md): a group that was stuck moved no metric
- [RUL-14](rul-14-a-moved-rule-was-ended-again.md): a rule that moved to another group had its alert ended each minute
- [RUL-15](rul-15-a-node-that-lost-its-group.md): a node that was cut off sent an alert as firing long after its end
- [RUL-16](rul-16-wrong-clocks.md): a wrong clock silenced alerts
- [RUL-17](rul-17-empty-tenant-retention.md): `pail retention --tenant "" 1d` shortened everybody's retention
- [RUL-19](rul-19-the-end-of-a-long-range.md): the page left out the newest part of a long range
- [RUL-2, DOC-5](rul-2-refused-recording-rules.md): queries that were refused for over 30 s lost or falsely ended alerts on recorded series
- [RUL-20](rul-20-hours-without-nodes.md): an alert was dropped after 6 hours without nodes, or in a commit that was over 15 minutes late
- [RUL-21](rul-21-deleted-groups.md): a deleted group's alerts were not resolved, or only at its next evaluation
- [RUL-22](rul-22-a-change-of-interval.md): a change of interval fired a new rule for the past, or hid a firing alert
- [RUL-23](rul-23-templates-missed-new-records.md): a template's `query` did not see what its group had just recorded
- [RUL-24](rul-24-an-empty-file.md): an empty rule file lost its name
- [RUL-25](rul-25-write-without-token.md): the Go client reported a write as durable that no node had seen
- [RUL-26](rul-26-older-lines.md): "Show older lines" never got past a millisecond with more lines than the page
- [RUL-3](rul-3-late-alerts-paged-nobody.md): an alert that fired and ended while Pail was down paged nobody
- [RUL-4](rul-4-groups-of-a-node-without-the-bucket.md): nobody evaluated the groups of a node that had lost the bucket
- [RUL-5](rul-5-slow-rules-never-caught-up.md): a rule with a slow query never got back to the present
- [RUL-6](rul-6-a-state-that-could-not-be-read.md): a group committed a state that no node could read back, and stopped for good
- [RUL-7](rul-7-ended-alerts-and-memory.md): while Alertmanager was down, one tenant's ended alerts took a node past its memory
- [RUL-8](rul-8-one-long-value-silenced-a-rule.md): one long value in a log line kept a rule from firing for anybody
- [rules-1](rules-1-a-namesakes-move-stopped-repeats.md): after a rule moved, its namesake's alerts were no longer repeated
- [rules-12](rules-12-a-late-alerts-value.md): a late alert had the value of another time
- [rules-14](rules-14-a-new-slow-group-stopped-readers.md): a new slow group stopped every rule that read its metric
- [rules-15, rules-19, rules-20](rules-15-an-edit-waited-for-a-slow-group.md): an edit waited for a slow or paused group's next evaluation
- [rules-16](rules-16-a-late-row-waited-for-the-second-replay.md): a row that was 30 s late paged after 16 minutes
- [rules-17](rules-17-equal-offsets-paged-again.md): ended alerts paged again when a source's offset was taken away
- [rules-18](rules-18-one-late-cause-paged-twice.md): one unbroken late cause paged twice
- [rules-2](rules-2-a-move-in-two-steps-resolved-an-alert.md): moving a rule between files resolved its alert, and paged again
- [rules-21](rules-21-a-small-ingester-hid-alerts.md): a small ingester listed no alerts while one fired
- [rules-3](rules-3-a-recorded-pair-counted-thrice.md): a rule counted a recorded series with a replica label three times
- [rules-4](rules-4-a-second-sender-paged-an-old-alert.md): an ended alert paged again when a second OTLP sender started
- [rules-6, rules-13](rules-6-an-upgrade-paged-for-a-pair.md): the upgrade from b2bf69e paged for a pair's past
- [rules-7](rules-7-alerts-went-to-the-wrong-namesake.md): an edit gave alerts to the wrong namesake, which ended them
- [rules-8](rules-8-an-edit-skipped-a-window.md): renaming a group or raising its offset skipped a window
- [rules-9](rules-9-a-deletion-stopped-replays.md): any deletion stopped late rows from firing their tenant's alerts
- [runbook-1](runbook-1-a-silent-bucket-fired-no-alert.md): PailBucketFailing never fired when the bucket went silent
- [runbook-10](runbook-10-a-flapping-bucket-silenced-rules.md): while the bucket flapped, rules waited for senders for good
- [runbook-2](runbook-2-a-slow-groups-failure-fired-no-alert.md): PailRulesFailing never fired for a slow group
- [runbook-3](runbook-3-a-restore-resolved-an-alert-that-fired.md): a restore that undid a rename resolved an alert that still fired
- [runbook-4](runbook-4-repair-drops-sound-rule-files.md): repair dropped a tenant's rule files though they were whole
- [runbook-5](runbook-5-a-catch-up-kept-a-timer-running.md): after an outage, a pending alert kept its timer through a false evaluation
- [runbook-6](runbook-6-an-outage-of-puts-went-unnoticed.md): an outage of puts between two evaluations paged for the rows that it held up
- [runbook-7](runbook-7-late-rows-across-the-upgrade-from-6aee70d.md): late rows from before an upgrade from 6aee70d fired no alert
- [runbook-8](runbook-8-doctor-passes-a-store-that-refuses-large-puts.md): doctor passed a store that refuses every large put
- [runbook-9](runbook-9-a-damaged-policy-fired-no-alert.md): a damaged `access` fired no alert until every request was refused
- [samples-1](samples-1-a-collision-parts-other-partners.md): two scopes that collide in one pod empty other pods' ratios
- [samples-10](samples-10-short-lived-senders-stall-a-query.md): a query over short-lived OTLP processes takes a minute
- [samples-11](samples-11-the-second-worker-back-ends-the-first.md): after an outage, the second worker that is back ends the first
- [samples-2](samples-2-a-burst-between-two-servers.md): a burst between two replica names is erased
- [samples-3, samples-4](samples-3-telling-counters-apart-by-their-starts.md): telling counters apart by their starts doubles sums and empties ratios
- [samples-5](samples-5-a-lone-server-passes-the-memory-limit.md): a sum over one server's series is refused for memory
- [samples-6](samples-6-a-stored-scope-has-a-ratio-refused.md): a ratio is refused for memory if one series was written with otel_scope_name
- [samples-7](samples-7-a-restart-hides-the-other-worker.md): when one of two workers restarts, the other vanishes until its next point
- [samples-8](samples-8-the-first-scope-back-ends-the-others.md): after an outage, the first scope that is back ends the others
- [samples-9](samples-9-a-reset-after-a-failback.md): a rise is erased if the target restarts just after a failback
- [SEC-1](sec-1-dotted-names-lifted-limits.md): a name with a dot turned off the limits of PromQL, and made a late rule record wrong values
- [SEC-10, MET-3](sec-10-promql-made-more-than-its-forecast.md): PromQL made far more than its forecast
- [SEC-11, SEC-14](sec-11-replies-built-whole.md): a reply was built whole in memory, and nobody paid for it
- [SEC-12](sec-12-small-otlp-write-ended-a-node.md): an OTLP write of 31 KB ended a node
- [SEC-13](sec-13-refused-series-lifted-the-rate.md): refused series lifted a tenant's rate limit
- [SEC-15, RUL-13, RES-5](sec-15-stored-rules-and-memory.md): rules that had been accepted took every query node past its memory
- [SEC-17](sec-17-one-tenant-passed-for-another.md): one tenant could see and silence another's alerts
- [SEC-18](sec-18-the-limits-came-to-more-than-the-memory.md): requests within their limits together took a small node past its memory
- [SEC-19](sec-19-one-tenants-lists-of-alerts.md): one tenant's lists of alerts got another's refused
- [SEC-2, SEC-16](sec-2-regexp-groups-ended-nodes.md): one regular expression ended every replica, and as a rule each new node
- [SEC-21](sec-21-a-saturated-connection-was-reset.md): a saturated HTTP/2 connection was reset, with the requests under way on it
- [SEC-22](sec-22-replies-to-peers-were-unpaid.md): replies to other nodes were in no account
- [SEC-23](sec-23-waiting-for-memory-cost-a-start.md): a query that had to wait for memory failed, and blamed compaction
- [SEC-24](sec-24-chosen-names-shared-a-place.md): metric names could be chosen to share one place in the series limit
- [SEC-25](sec-25-nobody-merged-a-shard.md): nobody merged the shards of a node that had lost a part of the bucket
- [SEC-26](sec-26-calls-for-a-proof-piled-up.md): calls for a fresh proof piled up at the leader while the bucket stalled
- [SEC-27](sec-27-a-flood-of-headers-kept-peers-waiting.md): a flood of HTTP/2 headers kept a new peer waiting for seconds
- [SEC-28](sec-28-a-frozen-caller-held-memory.md): a frozen node stalled a tenant's queries on another for 70 s
- [SEC-29](sec-29-reads-keep-merges-waiting.md): a flood of reads keeps a small node's merges waiting for memory
- [SEC-3, SEC-6, SEC-7, LOG-3, MET-5](sec-3-a-cancelled-query-went-on.md): a cancelled query went on, and stopped other tenants' reads
- [SEC-30](sec-30-scans-compile-deletions-again.md): beside deletions with large regular expressions, a preview took tens of seconds of CPU
- [SEC-4, SEC-5](sec-4-strangers-took-the-memory.md): a client without a credential ran a node out of memory, or got everyone refused
- [SEC-8, SEC-9, LOG-2](sec-8-gigabytes-of-one-line.md): a short LogQL query made gigabytes of one line
- [seconds-1](seconds-1-a-put-of-places-ended-too-soon.md): on `file://`, new series could be refused for good after a keeper was killed
- [seconds-2](seconds-2-a-stamp-of-a-fast-clock-was-swept.md): the stamp of a node whose clock was ahead was swept before its rows
- [seconds-3](seconds-3-two-selectors-with-one-fingerprint.md): a repair can take the note of one deletion for the lift of another
- [seconds-4](seconds-4-a-note-without-a-fingerprint-was-ignored.md): a repair ignored the notes of lifts that e9a7d868 had written
- [seconds-5](seconds-5-promql-gets-senders-as-stored.md): PromQL can ask for senders as they are stored
- [seconds-6](seconds-6-three-workers-that-begin-together.md): three workers that begin together are taken for a sender whose start is fixed
- [senders-10](senders-10-an-import-passes-over-a-subfolder.md): an import passes over a subfolder of blocks
- [senders-12](senders-12-a-negative-histogram.md): one negative histogram kept a rule's other series from being recorded
- [senders-2](senders-2-a-ratio-of-colliding-senders-is-empty.md): a ratio of two metrics of colliding senders is empty
- [senders-3, series-8](senders-3-delta-histograms-lose-their-equal-parts.md): two different delta histograms of one interval lose the parts in which they agree
- [senders-6](senders-6-two-rules-of-one-series.md): two rules that recorded one series held up their group
- [senders-7](senders-7-a-target-with-its-own-timestamps.md): a healthy pair counts a fifth too many samples of a target that sets its own timestamps
- [senders-9](senders-9-an-import-from-pail-spoils-deltas.md): an import from another Pail stores deltas as plain samples
- [series-1, series-2](series-1-deltas-of-one-millisecond.md): a second delta in one millisecond was taken for a steady worker
- [series-3](series-3-a-keeper-that-returns-is-stale.md): a keeper that gets the count back gives the same places again
- [series-4](series-4-the-replicas-account-splits-a-histogram.md): the limit on replicas stores part of a histogram
- [series-5](series-5-a-far-series-changes-a-subquery.md): one cumulative series far away changes a graph's subquery of deltas
- [series-6](series-6-an-import-joins-senders-that-take-turns.md): an import from another Pail joins senders that had a series by turns
- [series-7](series-7-an-import-hides-a-recorded-label.md): an import from another Pail hides a sender's id that a rule has recorded
- [series-9](series-9-a-later-failover-drops-an-earlier-sample.md): a pair's count differs between a graph and an instant query
- [sheets-1](sheets-1-one-tenant-took-all-the-room.md): one tenant took all the room for sheets
- [shippers-1, shippers-2, shippers-3, shippers-12](shippers-1-an-import-from-another-pail.md): an import from another Pail stored what a query shows
- [shippers-10](shippers-10-a-purge-keeps-the-wrong-line.md): a purge keeps the wrong line of an older copy
- [shippers-11](shippers-11-a-reset-at-a-failover.md): a reset at a pair's failover doubles or erases a rise
- [shippers-4](shippers-4-a-union-of-ratios-is-empty.md): the union of two ratios of colliding senders is empty
- [shippers-6](shippers-6-a-503-hides-a-rate-limit.md): under a rate limit, an import fails if one of its nodes answers 503
- [shippers-7](shippers-7-an-import-passes-over-links.md): an import passes over a broken link, and a linked folder of blocks in a subfolder
- [shippers-8](shippers-8-deltas-that-begin-at-their-first-event.md): `irate` is too high for deltas that begin at their first event
- [sides-2](sides-2-a-delta-over-failed-scrapes-counts-twice.md): a pair's delta over failed scrapes counts beside the other server's
- [sides-5](sides-5-deltas-through-either-server.md): deltas that go through only one server of a pair can be lost
- [streams-1](streams-1-a-cut-stream-looks-whole.md): over HTTP/1.0, a remote read that was cut looked whole
- [streams-2](streams-2-a-hedge-cuts-a-stream.md): a hedge cut a long remote read on a cluster that had no fault
- [streams-3](streams-3-pinning-leaves-garbage.md): scans of a tail with many records took a node past its memory
- [stress-2, stress-1](stress-2-a-silent-connection.md): one silent connection stopped a node's writes, or its alerts, for a quarter of an hour
- [stress-4, stress-3](stress-4-a-damaged-listing.md): one flipped bit in a listing made a strong read stale, or damaged the store
- [TAI-1](tai-1-null-in-otlp-json.md): a `null` in OTLP JSON got its whole batch refused, or became a zero
- [TAI-10](tai-10-an-old-cursor-after-a-restore.md): after the whole bucket was restored, a live tail with a cursor of c82c954 skipped lines in silence
- [TAI-11](tai-11-a-tail-between-two-builds.md): in an upgrade from c82c954, a live tail stands still between nodes of the two builds, and Follow can end
- [TAI-12](tai-12-a-slow-link-and-a-large-step.md): on a slow link a live tail never got past one large step, and `Follow` said nothing
- [TAI-13](tai-13-a-repair-numbered-epochs-again.md): a third repair numbered its epochs below those in the blocks, so tails skipped lines or sent them twice
- [TAI-14](tai-14-follow-gave-up-in-an-outage.md): `pail logs --follow` ended, and lost its place, if it reached no node for 5 s
- [TAI-15](tai-15-follow-stayed-on-a-node-that-was-cut-off.md): `Follow` stayed for ever, in silence, on a node that had lost both the bucket and its peers
- [TAI-2](tai-2-a-tail-that-is-away-closes.md): a live tail that is away for over half a minute closes, where it should wait the error out
- [TAI-3](tai-3-a-tail-sends-an-old-retry-again.md): a live tail may send a line again when its write is retried much later
- [TAI-4](tai-4-tail-closes-at-one-time.md): a live tail closed at a commit with more lines of one time than a query may return
- [TAI-5](tai-5-a-rollback-hid-lines-from-a-tail.md): after a rollback that nobody could notice, a live tail skipped lines in silence
- [TAI-7](tai-7-tails-that-caught-up-together-starved.md): tails that caught up all at once hardly got on
- [TAI-9](tai-9-a-cursor-from-before-a-restore.md): long after the whole bucket was restored, a live tail with an older cursor skipped lines in silence
- [tally-1](tally-1-another-zone-stood-in-late.md): groups whose zone could not commit were taken over only after minutes
- [tally-3](tally-3-a-node-showed-an-earlier-state.md): a node showed an alert as pending for an interval after it had paged
- [tally-5](tally-5-a-side-without-an-ingester-kept-the-rules.md): no rule was evaluated while the leader's side had a query node but no ingester
- [tally-6](tally-6-the-probe-passed-a-cache.md): a store behind a cache of reads passed the probe
- [tally-7](tally-7-a-group-that-moved-in-an-outage-went-silent.md): nobody repeated the alerts of a group that moved during an outage
- [team-1, public-8](team-1-parameters-and-headers-were-passed-over.md): a header or a parameter that would narrow an answer is passed over
- [team-2](team-2-a-limit-for-every-tenant.md): a limit or a retention for `'*'` was accepted, and applied to nobody
- [team-5](team-5-nobody-is-told-of-an-alert.md): nothing says that no node has an Alertmanager
- [team-7](team-7-a-year-of-daily-steps.md): a graph of a year with daily steps gets 422
- [TES-10](tes-10-tests-that-starved-each-other.md): CI failed on a machine that got a third of the cores that it showed
- [TES-11](tes-11-a-test-of-the-machines-speed.md): one core does not bear the overload scenario's first load when its host withholds time
- [TES-12](tes-12-a-test-got-the-loads-timeout.md): a test's own write failed with the timeout of another request
- [TES-13](tes-13-a-replica-moved-inside-a-count.md): a test of how often a segment is read failed when a replica moved
- [TES-14](tes-14-a-test-took-a-flush-for-whole.md): a test of tails after a restore failed when a node flushed before it had loaded every line
- [TES-16](tes-16-two-seeds-do-not-come-to-rest.md): two seeds of the simulation did not come to rest within two minutes of their last fault
- [TES-17](tes-17-a-stray-block-keeps-its-neighbours-apart.md): a stray block of late rows keeps its large neighbours from merging
- [TES-18](tes-18-a-groups-delay-went-by-the-scheduler.md): the delay of a group of requests went by the scheduler
- [TES-19](tes-19-a-draw-killed-every-standby.md): a test of the leader's death let chance choose between two cases
- [TES-2](tes-2-dropped-scenarios.md): scenarios of recovery had been dropped from the tests
- [TES-20](tes-20-a-fair-draw-failed-the-test-of-shares.md): a fair draw failed the test of each node's share of the rule groups
- [TES-21](tes-21-a-replica-fetched-before-its-sibling-was-listed.md): a replica fetched commits before its sibling was listed
- [TES-22](tes-22-the-witness-rounds-a-tie-otherwise.md): the witness took a right `rate` for a wrong one
- [TES-4](tes-4-long-check-got-lighter.md): the long check got lighter after 12 minutes
- [TES-5](tes-5-four-changed-tests.md): four tests were changed along with a failure
- [TES-8](tes-8-what-the-model-leaves-out.md): the documents did not say what the model leaves out
- [TES-9](tes-9-a-cut-off-sender-asks-too-many.md): an ingester that was cut off took about 2 s to flush by itself, and its test failed now and then
- [tools-1](tools-1-a-restore-opens-the-store-beside-running-nodes.md): a restore to before the first credential opens the store beside running nodes
- [tools-10](tools-10-delete-takes-an-empty-or-repeated-flag.md): `pail delete` takes an empty `--tenant` or a repeated `--start`
- [tools-11](tools-11-a-full-disk-cannot-rewrite-a-block.md): on a full disk, one tenant's rows cannot leave a large shared block
- [tools-12](tools-12-a-write-behind-a-fence.md): an ingester that slept through a restore acknowledged a write behind its fence
- [tools-13](tools-13-damage-ends-a-live-tail.md): a lost checkpoint ends every live tail, though there is no gap
- [tools-14](tools-14-a-disk-without-inodes.md): on `file://`, writes use up the last inode
- [tools-2](tools-2-a-token-read-after-a-lift.md): after a lift, a read with a token missed its write
- [tools-3](tools-3-a-lifted-tenant-gets-400.md): after a tenant's deletion is lifted, a node with an old checkpoint answers its writes with 400
- [tools-4](tools-4-merges-hold-a-full-disk.md): a merge that did not fit held a directory's disk full
- [tools-5](tools-5-nodes-remember-what-a-restore-undid.md): after a restore and a repair, what nodes remembered stopped all reads
- [tools-6, restore-3](tools-6-a-restore-loses-the-retention.md): a restore under a node that took writes set every retention to 100 years
- [tools-7](tools-7-a-purge-keeps-attribute-names.md): a purged block of spans kept the deleted rows' attribute names
- [TRA-1](tra-1-search-limit-counted-other-tenants.md): a search was refused for the spans of other tenants
- [TRA-2](tra-2-a-span-with-a-nan-counted-twice.md): a span with a NaN counted twice if it was sent as protobuf and as JSON
- [TWR-1](twr-1-a-record-vouched-for-another-server.md): the record of a probe vouched for another server at the same address
- [TWR-2](twr-2-turns-left-narrow-links-idle.md): senders that waited their turns left narrow links idle
- [usage-1](usage-1-the-last-minutes-became-the-month.md): `pail usage` answered with the month, where it had promised the last minutes
- [usage-2](usage-2-a-deleted-password-stays-in-events.md): a deleted password stayed for 30 days in the events of the searches for it
- [usage-3](usage-3-blocks-in-memory-count-no-bytes.md): queries of new blocks of logs counted no bytes
- [usage-4](usage-4-an-outage-leaves-a-change-begun.md): a short outage left a deletion's event `begun` for good
- [W12](w12-a-retention-deletes-at-once.md): a mistyped retention deleted nearly everything
- [W14](w14-an-import-leaves-out-downsampled-blocks.md): an import exited 0 without the time that only downsampled blocks have
- [W3, team-3](w3-a-deletion-takes-later-rows.md): a deletion drops later rows, and their sender is not told
- [W4, team-4](w4-a-deletion-of-lines-cannot-be-lifted.md): a deletion of log lines cannot be lifted until their neighbours expire
- [W49](w49-fsck-stops-at-the-checkpoint.md): if the checkpoint is damaged, fsck checks nothing else
- [W5](w5-strangers-can-delete.md): anyone who reached an open store could delete any tenant
- [W62](w62-an-end-after-a-day.md): an alert's end was never sent after a day's outage
- [W72](w72-a-late-row-keeps-its-neighbours.md): a late row kept the rows of its time for another whole retention
- [W8](w8-a-damaged-block-is-given-up-whole.md): a repair destroyed a whole block for one damaged page
- [W89](w89-a-copy-of-a-live-store.md): no command made a backup, and a sync tool's copy lost old rows
- [waits-1](waits-1-a-later-sample-proved-nothing.md): after an outage, a Collector's newest sample was taken as proof of its held ones
- [waits-2](waits-2-a-flooded-rule-did-not-wait.md): a rule with too many alerts left out the evaluations of an outage
- [waits-4](waits-4-one-groups-failure-passed-for-an-outage.md): one group's lasting failure made the node's other groups wait for senders
- [waits-5](waits-5-nodes-that-refuse-all-clients.md): rules cannot tell whether all nodes refuse their clients, or only theirs
- [waits-6](waits-6-a-quick-flap-silences-a-slow-group.md): a bucket that flaps quickly keeps a slow group waiting for senders
- [waste-1](waste-1-lost-gets-were-sent-again-one-at-a-time.md): gets that an outage had lost were sent again one at a time, and a key that hung passed for a long queue
- [weights-1](weights-1-a-rollback-left-one-pod.md): `helm rollback` took an autoscaled Deployment to one pod
- [weights-2](weights-2-a-subquery-loses-a-quiet-series.md): a subquery with `+` or `avg` lost a series of deltas that was quiet
- [weights-3](weights-3-a-rate-of-many-workers-is-refused.md): a graph of many workers' delta histograms got 422
- [weights-4](weights-4-an-import-of-moving-starts-is-refused.md): an import from another Pail stopped with 422 if start times moved
- [weights-5](weights-5-an-import-into-an-older-pail.md): an import into a Pail of 872a33df doubled every OTLP sender
- [windows-1](windows-1-a-stamp-goes-before-its-rows.md): a stamp was swept while its rows were still shown
- [windows-3](windows-3-damage-passes-for-a-later-release.md): a damaged segment passed for a later release's
- [windows-4](windows-4-a-namesakes-note-lifts-a-deletion.md): repair took an undone history's note for the lift of a new deletion
- [windows-5](windows-5-puts-fence-one-another.md): on a slow disk, puts on `file://` fenced one another again and again
- [windows-6](windows-6-a-restored-copy-looks-newer-than-its-lift.md): a restored `deletions` looked newer than its lift
- [withheld-1](withheld-1-one-buffered-write-stops-an-ingester.md): one buffered write that waited for the checkpoint stopped all writes of its ingester
- [WRI-1, PRO-1](wri-1-sigterm-lost-buffered-writes.md): a rolling restart lost acknowledged buffered writes
- [WRI-10](wri-10-keyed-retry-after-an-hour.md): a keyed log write without timestamps counted twice after an hour, or across a jump of the bucket's clock
- [WRI-11](wri-11-unseen-rollbacks.md): two kinds of rollback went unseen, and lost rows
- [WRI-12](wri-12-many-panicking-chunks.md): nine writes that made a flush panic stopped their shard's compaction
- [WRI-13](wri-13-late-deletion-after-a-rebuild.md): after a rebuild without a witness, a late deletion made queries fail until a second repair
- [WRI-14](wri-14-expired-samples-come-back.md): samples that the retention had removed came back when it was lengthened
- [WRI-15](wri-15-long-intervals.md): a long flush or compact interval got writes refused on an idle store
- [WRI-17](wri-17-repair-on-one-reply.md): repair gave up an intact object on one wrong reply
- [WRI-18](wri-18-drain-on-a-very-slow-store.md): SIGTERM lost buffered writes if the bucket answered, but very slowly
- [WRI-19](wri-19-late-rows-and-a-slow-bucket-clock.md): rows older than the retention went early if nodes started while the bucket's clock was behind
- [WRI-2](wri-2-turns-that-never-come.md): an ingester waited for turns that never came
- [WRI-22](wri-22-part-of-an-unacknowledged-write.md): a repair could make part of an unacknowledged write visible
- [WRI-23](wri-23-a-distant-senders-body-came-too-slowly.md): over HTTP/2, a distant sender's large body could not arrive in time
- [WRI-5](wri-5-repair-other-version.md): repair threw away intact spans that another version wrote
- [WRI-6](wri-6-resent-lines-dropped.md): lines that were sent again after the retention removed them were dropped by a merge
- [WRI-7](wri-7-rows-that-arrive-expired.md): rows older than the retention got a token, and vanished an hour later
- [WRI-8](wri-8-vanished-record.md): after a record vanished, reads answered 200 without acknowledged writes
