# An alert is sent, or Pail says that it was blind

## The problem

No crash lost an alert in any long check. But about fifteen places gave an evaluation or a replay up, and each only added to a counter in its node's memory.
On a real node, an acknowledged sample, a kill and 33 edits gave no page, no log line and `health: ok`. After one more kill the counter was 0.

The engine also dropped what a replay found if a deletion might have caused it. The judge of [the oracle](rule-oracle.md) excused those losses. With the excuse off, 250 random histories with a deletion and an aggregate lost 18 true pages.

Both came from one habit: each false or repeated page had been treated as a bug, and mended with one more guess.

## The rules

1. Every evaluation and replay is made, owed, or written off. `pass.writeOff` is the only way to do the last.
2. Doubt pages, and never drops.
3. Pages come at least once. No change is made whose only aim is one page fewer.
4. A node that cannot commit says so from memory.

## The options

| Question | Option | Outcome |
|---|---|---|
| How to tell | An alert on the counters, from another Prometheus | There was one. A counter dies with its node, and names neither rule nor time |
| | Never leave an evaluation out | A slow group was then [90 minutes behind](bugs/k24-evaluations-that-are-left-out.md) |
| | A built-in alert in the group's record | Chosen. The put that moves the cursor holds it |
| How it fires | A firing alert with its own life in the state | Not built. Every list of a state's alerts would have to know of it, and a daily group would need a pass only to end it |
| | An episode that has ended unsent, as a replay's finding is | Chosen. The outbox already holds those until every route has looked, also across kills and for deleted groups |
| How it goes on | Widen the times of the episode that is held | Not built. Its end may be on its way by then, and the new times would only be in a resolution |
| | A new episode in its place, with the wider times | Chosen. Alertmanager sees one alert. A failing rule costs two puts and a request for each evaluation |
| When a failure counts | After it has lasted some minutes | Not built. One failed evaluation can lose a short alert |
| | At once | Chosen. A rule that fails once for its rows fires the alert for 6 minutes |
| Deletions | Drop, unless labels or a survey clear the finding | What there was. 18 pages were lost in those 250 histories |
| | Keep the survey's cases, marked | A trial of two lines lost none, and marked 320 of 3,818 pages where 276 had been |
| | Mark all that begins in a gap, whatever its labels | Chosen. The surveys and the reasoning about labels are gone. A true late page is marked more often, and deleting a target's samples can page for its absence |
| A slow group | Evaluations side by side, where a range query will not do | Chosen, up to 8. The test's group sends 100 of 100 alerts, where it sent 65 |

A write-off stays in the record for 8 hours. Otherwise each failed evaluation would fire the alert again at each of its four replays.

## What is not written off

A rule with a negative offset, or one that has been deleted, is never replayed. Nothing says whether a row came late, so a built-in alert for those would fire in every calm history, and at every deletion of a rule. They are [stated limits](../docs/rules.md#late-rows).

Two rare kinds of rule do speak in a calm history. One has a `query` in its labels that no replay can repeat, and fires `replay_failed`. The other reads a recorded series to which a client writes at just the rule's times, and pages with `pail_doubt`.

## Wrong guesses

- The lag of replays was counted where a replay is made. A group with no time to spare makes none, and so never counted any. The pass now does that.
- That count took a daily group's followers for 12 hours behind, and passed over its evaluations. The first follower made up for it, so it showed only when it would have fired an alert.
- Side by side, a pass at first read 8 answers, ran out of time after using one, and threw the rest away. It made 702 queries for 401 evaluations, which would have slowed a group that lacks cores. It now uses them all.
- The tests' Alertmanager did not say when it started, so nearly every test would have fired `status_hidden`. It now does, and the three tests about a hidden start ask for that.

## The judge

A page that is due must be sent, or its time must be in a built-in alert. That alert may fire only for a hidden status, or for faults that span minutes. The package's own tests fail on any built-in alert whose reason they do not name.
The oracle's nodes now wait for senders as real ones do. After an outage the judge allows as long again, up to 50 s, and 10 s more. It had allowed 70 s after any outage.
The real wait showed one fault, in seed 48: a rule that was removed and came back while it owed evaluations took a time of its group's in place of its own.

## What was measured

Each is one run, on a busy machine.

| Run | Before | After |
|---|---|---|
| The reference's seeds from 200000, under the strict judge | 1 of 200 lost pages, and so did seed 33249 | None of 1,000 disagreed |
| 2,000 more, from 300000 | | None lost a page or fired the built-in alert. Five [disagreed in other ways](bugs/reference-7-rare-worlds-that-disagree.md), as they did before |
| A real node and Alertmanager: a sample, a kill, 33 edits and another kill | Silence | `text_gone` and `replay_failed`, in Alertmanager, the log and the status |
| The same node without its bucket | | `stalled` after 351 s, and its end 30 s after the bucket was back |
| A real node whose bucket is up for 4 s in 44, and a rule that waits for senders | No page within 7 minutes of the sample | `overdue` after 309 s, and the page after 354 s |
| 320 new worlds of faults, from 400000, with the real wait for senders | | None disagreed with its calm run |
