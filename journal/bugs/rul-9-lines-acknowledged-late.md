# RUL-9: a line that was acknowledged a few seconds late never tripped its alert

Status: limit

**What shows it.** A replay that fails, or is 12 hours behind, is [written off](../saying-when-blind.md) (`TestAReplayThatFailsIsWrittenOffOnce`, `TestReplaysThatAreNeverStartedAreWrittenOff`). Replays go on after a repair, and mark what they find.
A rule of a kind that is never replayed, a deleted rule and a row that is over 6 hours late fire no built-in alert: nothing says that a row came late, so that alert would fire in every calm history too.

**What is left.** A late row fires nothing in [the cases that the manual lists](../../docs/rules.md#late-rows). `TestBugALateRowFiresARuleWhoseSourceHasALongerOffset` shows one.
The silent case is narrowed: followers now go over what a rule was in its earlier groups, or under earlier labels or names, against the ledgers of all those groups (`ancestors.go`, `TestALateRowFiresTheAlertThatItsRuleWasThen`). That costs a read of those records for each such look.
A late cause also keeps its timer across a move (`TestALateCauseThatSpansAMoveFires`). A late row of a rule that was deleted is still lost in silence.

**Attempt.** Replaying a rule whose source has a longer offset passed the marked test. But with every row on time, one cause then paged twice: the replay sees it at its own time, and the evaluation had seen it an offset later.
For a deleted rule, the followers of another rule of its group were made to replay it. Its late row then paged. But nothing did if no alerting rule was left in the group. And if the rule had been loaded again elsewhere, the late alert's end resolved the one that was firing there.

**What was done.** [Followers](../rule-records.md) have replaced the rechecks, replays and audits, and also serve rules that read their own results (`TestALateSampleTripsAnAlertThatReadsItself`). The rest of this page is about the engine of b2bf69e.

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A line stamped 2 s before an evaluation, and acknowledged 2 s after it, raised nothing.

**Cause.** Each time was evaluated as soon as it was due.

**Fix.** A group with LogQL is evaluated 15 s after its time, or half its interval if that is less. The times themselves do not
change.

**Tests.** `TestALineThatIsAcknowledgedSecondsLateTripsItsAlert`.

**Cost.** Alerts of such groups come up to 15 s later.

**Lines that are later than that.** A client's retry after a crash can take longer than 15 s, and its alert was still lost without a sign.
So an alerting rule without `for` now makes its evaluations of the last 2 minutes again, with one range query, at most every 10 s. An alert
that this gives, and no evaluation as late has given, fires for one evaluation and is shown to Alertmanager for as long as it would have fired.
A first try made each evaluation once more, 2 minutes later. It worked, but an alert 20 s late then came 2 minutes late.
Tests: `TestALineThatIsUpToTwoMinutesLateTripsItsAlertOnce`, `TestALateLinesAlertComesSoonAndIsShownForItsWholeWindow`,
`TestANewExpressionIsNotAskedOfThePast`, `TestRechecksDoNotMakeASlowGroupLate`. It costs such a rule that second query, and its state an optional field.

**What the looking back broke.** Its alerts counted against the group's 4 MiB with the present ones, and their labels were never cut. After a burst of long lines,
late or not, the rule failed for 2 minutes and lost the alerts of that time. Now an alert is known by its whole and its cut labels, late ones are cut if they
are large, and those without room wait for a later evaluation. Tests: `TestRechecksOfLongLinesLoseNoAlertAndRepeatNone`, `TestLateAlertsWithoutRoomDoNotFailThePresent`.
One rule's late alerts could still take the room of a later rule's present ones. They no longer count against those (`TestLateAlertsOfOneRuleDoNotFailThePresentOfAnother`, which failed before).
It also spent the work that a group's templates may do, so a later rule could fail. It now has an allowance of its own (`TestLookingBackUsesNoneOfThePresentsTemplateWork`, which fails without that).
With no late line, 17 expressions under 340 seeds of edits, outages and rivals fired the same alerts with and without looking back.

**Rows that are minutes or hours late.** Agents retry for many minutes after an outage, while the rules catch up at once on what is not there yet. That lost
the alerts of samples too, and of rules with `for`. Now every alerting rule replays its evaluations at five ages, from 2 minutes to 6 hours after they were made (`rules/replay.go`).
`ALERTS` says which alerts have fired since, so the state keeps only how far each round has come. A rule that reads only recorded series is answered from
what their rules would record now, which is kept in memory (`rules/again.go`). A replay that cannot be made is counted in `pail_rules_missed_replays_total`.
Tests: `TestALineThatIsMinutesLateTripsItsAlert`, which failed before, `TestLateRowsTripTheirAlertOnce`, `TestARowThatIsHoursLateTripsItsAlert`,
`TestRowsThatComeSoonAfterALongOutageTripTheirAlertSoon`, `TestAReplayWaitsForAsLongAsTheRuleDoes`, `TestReplaysAloneFireNothing`, `TestAReplayThatCannotBeMadeIsCounted`.

It costs each alerting rule about one range query a minute, which together read its rows five more times, one of them from blocks. The same goes for the recording rules
that it reads, once for each reader. A state has about 100 more bytes for each alerting rule. A backfill adds no work.
Two tests of a rival's late commit relied on a sample that no later evaluation could see, and now use a rule that is not replayed.

**False alerts that the replays gave, with no late row.** Each test failed before its mend.

- A range nearly as long as the retention had lost rows by the time of its replay, so `absent_over_time(backup[1d])` fired. A rule is now replayed only while
  all that it and its sources read is within the retention (`TestAReplayDoesNotFireForRowsThatHaveExpired`).
- After a repair had given rows up, `absent()` fired for them, and alerts whose `ALERTS` were lost fired again. Such a repair now raises the retention's version, and with a new version
  replays begin afresh (`TestAReplayDoesNotFireForRowsThatARepairGaveUp`, `TestARepairThatGivesRowsUpRaisesTheVersionOfTheRetention`). The replays that this ends are counted as missed.
  Rules that cannot fire for absent rows keep theirs (`rules/losses.go`) (see ALE-10 and ALE-13), and all do at a plain change of the retention (`TestALateRowOutlastsAChangeOfRetentionAndARepairThatCannotFireItsRule`).
- A client's samples of a recorded series were overlooked if they were a backfill, or minutes apart (`TestAReplayDoesNotOverlookWhatAClientWroteToARecordedSeries`). Each stored sample must now have the time of an evaluation.
- An expression that was replaced by one that failed, and then put back, was asked of the time between (`TestAReplayDoesNotAskAnExpressionOfTheTimeWhenAnotherWasInForce`).

Sixty random files from 29 expressions, with `for`, `keep_firing_for`, staleness markers, subqueries, `time()`, chains, unequal intervals and offsets, restarts and edits, fired the same alerts with replays as without.

**Replays held up the present.** They ran within an evaluation, so a slow one delayed the group's new alerts by half an interval, at every second evaluation (`TestSlowReplaysDoNotDelayThePresent`, which failed before).
They are now tried between evaluations (`rules/trial.go`), and the next evaluation repeats only one that gave alerts. That makes a late alert one interval later.
In a group of over 5 minutes a replay had one evaluation, so each outage left the rounds behind for good (`TestTheReplaysOfASeldomGroupCatchUpAfterAnOutage`, which failed before). It now has up to two.

**Slow rechecks starved the replays.** The two shared one allowance in an evaluation. If looking back at the last 2 minutes took an eighth of the interval, a replay that had found an alert was never
repeated, and the alert was lost. Each now has its own (`TestSlowRechecksLeaveTimeForTheReplayThatGaveAnAlert`, which failed before). An evaluation that has late alerts to fire can take that much longer.

**A retention that was raised during an outage.** Replays went by the new one, and `absent()` fired for rows that had expired under the old. A state now keeps the retention that it went by,
in one more optional field (`TestAReplayDoesNotFireForRowsThatExpiredUnderAnEarlierRetention`, which failed before).

**What the replays cost, measured.** With all five rounds under way, an alerting rule of 1 minute makes 1.95 queries a minute, where it made 1, and one of 15 s makes 4.85 for 4.
A recording rule of 1 minute with an alert on it makes 4.87 for 2. A real node with 2,000 such rules of 1 minute used 120 s of CPU in its first 20 minutes, and c82c954 used 99 s beside it.
Only the first two rounds had begun by then, so the lasting cost is higher. It was run before replays were moved between evaluations.

**Weighed, and not built.** Letting the data say how far to look back. A read by commit serves only logs, and not across an outage. A mark that the ingester adds to each late
write misses the write that was on time when it arrived and then stalled, and costs tenants without rules too. Storing the replayed samples of a recording rule
would give two values for one time.

**More kinds of rule.** Each was tried, and works (`TestALateSampleTripsAnAlertThatAlsoReadsARecordedSeries`, `TestLateRowsTripEachKindOfRuleOnce`, all of whose cases failed before).

- Both recorded and other series: each selector is answered by itself, from memory if it names a recorded series and else from the store (`query.Overlay`). So nothing is copied, and staleness markers stay.
- `topk`, `bottomk` and `limitk`: Pail breaks ties by labels at every step, so a range query will do. Beside a sort it will not, nor with `info`, `start()`, `end()`, `step()` or `range()`. Those get an instant query for each evaluation.
- A later rule of the same group: also an instant query for each, which does not see the sample of its own time. A replay across a change of their order is counted as missed (`TestAReplayDoesNotUseAnOrderOfRulesThatCameLater`).
- `$value` in labels: a series is divided by the labels that each of its samples gives, and `for` applies to each part.

Once a recording rule had been removed, replays of its readers went by what it had stored, and paged falsely. They are now counted as missed (`TestAReplayDoesNotGoByWhatARemovedRuleHasStored`, which failed before).

A simulated cluster shows the first kind too (`TestALateSampleTripsARuleThatAlsoReadsARecordedSeries`). With rows on time, 24 such rules fire the same alerts with replays as without (`TestReplaysAloneFireNothingWhateverTheKindOfRule`). It was also run with 12 more seeds for each rule.
These rules now cost what other replayed ones do. Those with a query for each evaluation make six times their queries, and more with `for`, within the group's time for replays.
Three older tests needed a rule that is not replayed, and now use a negative offset for that.

**The last kinds.** Each is now replayed, and its case in `TestLateRowsTripEachKindOfRuleOnce` failed before. `TestReplaysAloneFireNothingForWhatRulesReadOfEachOther` shows that they add no alert with rows on time.

- `ALERTS` are made again from the other rule's answers, from its `for` earlier on (`rules/shown.go`, `TestALateSampleTripsAnAlertThatAlsoReadsAlerts`).
- `query` in labels, if it reads what clients write and gives at most one series.
- Recorded series that are chosen by a regular expression, also beside others.
- Sources: 340 rules and 16 steps where it was 4 and 4, which is no more rules than those allowed in all, and 6 hours where it was one. Each replay of such a rule makes all those hours again.

**Alerts that keep firing.** Their `ALERTS` are now made again too, from `for` and twice `keep_firing_for` earlier on. Each is followed both as if it had fired before that and as if not. If the two still differ, which takes a cause that keeps coming and going, the replay is counted as missed.
Tests: `TestALateSampleTripsAnAlertThatReadsAlertsWhichKeepFiring` and `TestAReplayDoesNotGuessWhetherAFlappingAlertFires`, which failed before, and `TestReplaysAloneFireNothingForAlertsThatKeepFiring`.

**A late row that ended a silencer.** A stored series that the replay did not make again was taken for a client's, so the replay was counted as missed, and `a unless b` lost its alert.
For `ALERTS`, only the times of the samples now tell whose they are (`TestALateRowThatEndsASilencingAlertTripsTheOther`, which failed before).
The same was tried for recorded series, and paged falsely for a client that wrote at the rule's own times. So those stay counted as missed (`TestALateRowThatTakesARecordedSeriesAwayIsCounted`).

**Showing what is missed.** A rule whose sources cannot be made again is now evaluated again on what they have stored (`rules/audit.go`). An alert that this gives is not sent, since that paged falsely (below). The rule shows as failing for an hour, and is counted as missed.
Tests: `TestARuleThatMayHaveMissedALateAlertShowsAsFailing`, for five kinds of rule, and `TestAuditsFindNothingIfRowsAreOnTime`. Such rules now cost what replayed ones do, and a state has two more optional fields.
With rows on time, 11 kinds of rule under random flapping and restarts were never counted as missed. With rows 9 s late, one that compares a series with its own recording, and also reads a day of that, was: an audit sees the late rows on one side only.
A flush that holds a row over 6 hours old moves `pail_old_blocks_flushed_total` (lab/sim: `TestALineThatIsTooLateForAnyRuleMovesAMetric`). No rule shows as failing for that, since a backfill is the same request.

**Still open.** A late row trips no alert in the cases that docs/rules.md lists under "Late rows". It is still silent if it reaches such a rule only through another, or if the rule reads a later rule or the future, has been relabelled, has the digits of a sum in its labels, or has a range as long as the retention.
For those, the stored rows give other answers than the evaluation got even when none was late, so an audit would show a sound rule as failing, or find nothing. Meanwhile, set `query_offset` to the senders' lag.

- Rules that read their own `ALERTS` (`TestBugALateSampleTripsAnAlertThatReadsItself`). Whether they fire can depend on a time any distance back, as in a cycle.
  Replaying on the stored `ALERTS` was tried, and `a unless ALERTS{...}` paged falsely when the late rows would also have raised the other alert (`TestLateRowsDoNotTripARuleThatTheyAlsoSilence`).
- Rules that fire for `ALERTS` and can see a late alert there, since they are in another group, come first or read a range. Replaying them was tried, and one in another group paged twice, by its replay and for the stored late alert
  (`TestALateCauseTripsAReaderOfAlertsOnce`). Without replays it pages once, if it has no `for`.
- `ALERTS_FOR_STATE` holds when an alert began, which may be any distance back.
- Labels that show the last digits of a sum. Replaying them paged falsely (ALE-19).
- A recording rule that reads itself. Replaying on its stored series paged falsely (ALE-15). In this and any other cycle, each value depends on all before it, so no replay of bounded length gives it.
- A negative offset, or `@` with a fixed time. The evaluation asks for rows that may be stamped after it. A replay sees those although none was late, and so fires what no run without faults would.
- A source in a group with a longer `query_offset`, or in a cycle of groups. How much of it an evaluation sees depends on which node is quicker, so there is no one answer to repeat.
- Over 6 hours late. Such a row is the same request as a backfill, which must not page for last week. Any age that parts the two leaves rows beyond it.
- Labels or a group that have changed since. The alert that was missed belongs to a rule that no longer exists, and has no state in which to fire.
- A range as long as the retention. Rows that the evaluation saw are gone by the time of its replay, which then paged falsely (above).
- A `query` in labels that adds up, gives several series or reads what rules write. Its last bits, its order, or how much it saw of that rule are left to chance, and other labels are another alert (ALE-19). These are counted as missed.
- Over 6 hours of recorded series. A replay holds them in memory, so some limit must stay. With 6 hours of 400 series, replays passed the limit of 100,000 samples from the fifth hour on, and were counted as missed.
