# Outside checks

The tests of a change are written by whoever made it, and share its blind spots. So the changes since b2bf69e were also checked by someone who wrote none of them:
with [the witness](../lab/witness/README.md), against [the list of promises](../spec/promise-list.md), and by a review of the fault tests that were replaced.

## Runs of the witness

These are all the runs, in order. The command is `BIN=$PWD/bin lab/witness/run SEED SECONDS FLAGS`, and OLD is a build of b2bf69e.
Up to three runs shared three cores, on a busy machine, so they say nothing of speed. The new rule engine is in all but the first two, and the probes of P116 to P121 are in all with `-probes` but the first.

| Commit | Seed | Seconds | Flags | Faults | Writes | Reads | Alerts | Result |
|---|---|---|---|---|---|---|---|---|
| 24ab1c57 | 7101 | 180 | `-probes -across -zones 3 -writers 1 -reads 20` | 14 | 3,884 | 10,256 | 444 | all held |
| 24ab1c57 | 7102 | 100 | `-probes -across -faults "newqueriers kill pause" -profile stalls -sequences 1 -gap 6s -longest 14s -roles "ingest ingest query query" -writers 1 -reads 10` | 8 | 1,901 | 3,604 | 184 | **P29 (7 of 10430)**: see a |
| 63a71d65 | 7103 | 240 | `-probes -across -zones 3 -writers 1 -reads 20 -faults "all newqueriers"` | 17 | 3,906 | 7,796 | 468 | all held |
| 092818be | 7104 | 150 | `-across -before OLD -roles "ingest ingest query query ingest,query" -writers 1 -reads 15` | 19 | 3,835 | 7,386 | 340 | **P61 (1 of 1)**: see b |
| 99004fcc | 7105 | 200 | `-probes -across -compact 30s -memory 512MiB -writers 2 -reads 20 -zones 3 -roles "ingest,query ingest,query ingest,query" -faults "all newqueriers"` | 16 | 6,837 | 12,144 | 380 | all held |
| 99004fcc | 7106 | 150 | `-probes -across -faults none -compact 5s -zones 2 -roles "ingest ingest query query" -writers 1 -reads 15` | 0 | 2,925 | 6,719 | 310 | all held |
| 84cd5aed | 7107 | 200 | `-probes -across -faults "rollback nocheckpoint kill pause late cutpeers editaway termslow crash" -writers 1 -reads 15 -roles "ingest ingest query query ingest,query"` | 14 | 4,159 | 6,256 | 457 | all held |
| 84cd5aed | 7108 | 150 | `-probes -across -auth=false -profile stalls -faults "scenes crowd" -memory 512MiB -sequences 1 -gap 6s -zones 1 -roles "ingest ingest query query" -writers 1 -reads 15` | 10 | 3,212 | 7,394 | 337 | **P97 (1 of 4)**: see c |
| b454c2dc | 7108 | 150 | `-probes -across -auth=false -profile stalls -faults "scenes crowd" -memory 512MiB -sequences 1 -gap 6s -zones 1 -roles "ingest ingest query query" -writers 1 -reads 15` | 9 | 2,713 | 6,473 | 300 | **P115 (627 of 3569)**: see d |
| b454c2dc | 7109 | 300 | `-probes -across -zones 3 -faults "all newqueriers"` | 21 | 12,507 | 26,405 | 789 | all held |
| b454c2dc | 7110 | 120 | `-probes -profile stalls -faults abuses -sequences 1 -gap 3s -longest 12s -memory 512MiB -roles "ingest query ingest,query" -writers 1 -reads 15` | 15 | 2,714 | 6,191 | 212 | all held |
| 3a666ee7 | 7111 | 150 | `-probes -across -auth=false -zones 2 -roles "ingest ingest query query ingest,query" -writers 1 -reads 20 -faults "all newqueriers"` | 16 | 2,686 | 6,873 | 277 | all held |
| 76078215 | 8101 | 60 | `-across -faults latelines -gap 12s -profile stalls -sequences 1 -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 8 | 2,100 | 3,617 | 107 | all held. No line was over a minute late |
| 76078215 | 9201 | 120 | `-across` | 9 | 6,760 | 15,453 | 376 | all held. This seed broke P83 at d732970e, with flags that were not recorded |
| e39497a2 | 8102 | 90 | `-across -before OLD -gap 8s -roles "ingest ingest query query ingest,query" -writers 1 -reads 15` | 12 | 3,557 | 6,082 | 455 | **P115 (1537 of 4164)**: the witness held OLD to a promise that it never made. All those 429s came before the upgrade, and the 2,340 refusals after it were 503s. With that mended, the same record holds every promise |
| e39497a2 | 8103 | 130 | `-faults "badrecord badobject" -compact 30s -gap 5s -profile stalls -sequences 1 -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 2 | 3,823 | 7,263 | 384 | all held |
| da096be5 | 8104 | 170 | `-faults "tailaway lateretry" -gap 3s -profile stalls -sequences 1 -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 2 | 3,989 | 7,446 | 385 | all held |
| da096be5 | 8201 | 120 | `-probes -across -zones 3` | 10 | 4,972 | 12,652 | 234 | all held |
| da096be5 | 8202 | 60 | `-across -bulk 1000 -memory 384MiB -compact 10s -faults "spoil spoil kill" -gap 6s -roles "ingest ingest query query" -writers 1 -reads 15` | 9 | 2,158 | 3,392 | 134 | **P8 (688 of 4100), P29 (688 of 7803), P84 (1 of 132)**: see e |
| da096be5 | 8203 | 50 | `-file -gap 6s -longest 12s -faults "kill leader spree term termall killall crash queriers pause pauseleader join swap cutpeers partition cutall edit fsck" -roles "ingest ingest query query ingest,query" -writers 1 -reads 15` | 15 | 1,132 | 2,910 | 107 | all held |

No run lost a write, counted one twice, gave a wrong answer or lost an alert. Five failures were mistakes of the witness. The one of seed 8202 was Pail's: see [BUC-25](bugs/buc-25-a-spoilt-reply-taken-for-damage.md).

- a. The new probe of deltas sometimes put one point twice into one request. Pail counted it once and reported the second as rejected. The probe now repeats a point only in another request.
- b. The one block that was left is the one that [an upgrade leaves on purpose](format-version.md). After an upgrade the witness now excepts that key, and demands that it is there. Seed 8102 found it there.
- c. With `-auth=false` the witness set no limits, and then demanded one. It now sets them.
- d. The mend of c was half of one: the witness took the 429s of those limits for refusals without a limit. All 627 were of the tenant with a rate. Checked again with that known, the same record holds every promise.
- e. A killed node's lane was fenced while bits were flipped in the bucket's replies. By the logs and the code, a survey read the fence as corrupt twice, and counted it as a record (`Survey.advance`, as in b2bf69e).
  Reads at every node then got 500, "its record is missing", for 29 s, of which 21 came after the last such reply. For 2 s more they said, falsely, that acknowledged writes were lost. Then it passed by itself.
  Some sound records also stayed holes for up to 45 s. And one flipped reply made `/api/v1/rules` answer 500, where P84 allows only 503.

Not run: the whole suite, and `latelines` with lines that are over a minute late.
The witness does not check P122, P125 to P129, P132, the warning of P118 or the `pail_doubt` of P130, and checks P123 and P124 only in part.

## Fault tests that were replaced

| Test | Verdict |
|---|---|
| `sched`: a tenant's short reads beside its long ones | **It had been eased,** by giving the long reads another route. With the old load, 546 of 750 short reads were refused at one door and 423 at thirty. b2bf69e, with its own door in front, refused 297 and none. The old load is back, marked as [OVE-8](bugs/ove-8-quick-reads-behind-slow-ones.md) |
| `sched`: a burst of short reads, and reads that are barely long | Their loads are easier, but the old tests had no door. With its door, b2bf69e fails the old loads about as the new scheduler does: it refuses 950 of the burst's 2,000, against 1,003. [The door](the-door.md#what-became-of-the-tests) says so |
| `sched`: rules are never refused | The case had been dropped. It is back, in `query` |
| `lab/sim`: a silent zone of 48 nodes, and replacing the query nodes of 12 | **The limits of 750 ms and 30 s had been dropped.** They are back, and both scenarios meet them |
| `rules`: `TestFaultsChange...`, now the oracle | As strict. It has more kinds of fault and a model. The old tests also pass on the new engine, with all 325 of their seeds |
| `lab/sim`: the readers of a zone, and hazards 31 and 32 | As strict. They are aimed at the nodes that now read, and hazard 32 keeps its old cases |
| `lab/sim`: a node that slept through a restore, and a lane that nobody has heard of | As strict or more. The sleeper must now exit, and the lines must be equal where a subset did |
| A dead writer's deleted record (BUC-13), a drain that two puts outlast (WRI-20), and late rows after 31 days without nodes | **Narrower, and truly described.** The first holds only on a bucket with versions, the second now demands that the loss is reported, and the rows of the third stay longer. The first two were marked as failing before. The manual states all three |
| Tests of mixed builds, and of cursors from before b2bf69e | Rightly gone: old nodes are stopped first, and such a cursor is now reported as a gap |
| Tests that took 429 for a write, and now take 503 | As strict |
| `lab/check` with `--age` | A run without that flag is judged as before |
| `metrics`: the model's warnings | Stricter for two values at one time. An answer with 10 warnings or more has none of them compared |
| `lab/gate`, in place of `lab/test` | By its code, it runs all that was run before and fails when a job does. One test of speed, which was marked as failing, left it unchanged. Neither ran the witness's own tests |
| The witness's corrections a to d | Right. With a, only a unit test has one point twice in a request |
| `traces`: scattered times; `otlp`: random JSON, and `labels`; `logs` and `loki`: malformed pushes | Right. Each input that was taken out now has another documented outcome, and a test that demands it |
| `rules`: what the oracle's judge allows | **Wider than the manual.** A page that a waking node cuts need not come back. Requests may cross with no fault. Only an episode's first end is compared. Every raised offset shortens what any rule owes, and one pause excuses every second page of its run |

## Runs since dd706509

These are all the runs, in order. Up to three at a time shared two or three cores. From seed 10102 on, the witness also reads through TraceQL and remote read, and uses Mimir's paths.
The crew of flushers is in 62d8f8a1 and later, and shared rule records are in b0b9fdce and later. Seed 8202 was run with the witness and the flags with which it had failed.

| Commit | Seed | Seconds | Flags | Faults | Writes | Reads | Alerts | Result |
|---|---|---|---|---|---|---|---|---|
| 64018367 | 8202 | 60 | `-across -bulk 1000 -memory 384MiB -compact 10s -faults "spoil spoil kill" -gap 6s -roles "ingest ingest query query" -writers 1 -reads 15` |  |  |  |  | stopped by hand after 5 s, before any load, to move it to other ports |
| 64018367 | 10101 | 90 | `-across -before OLD -gap 8s -roles "ingest ingest query query ingest,query" -writers 1 -reads 15` | 12 | 2,442 | 5,191 | 257 | all held |
| 64018367 | 10103 | 40 | `-probes -across -faults none -zones 1 -roles "ingest,query ingest,query" -writers 1 -reads 15` | 0 | 1,515 | 3,306 | 68 | **P29 (1 of 8839), P43 (1426 of 74104), P133 (135 of 566), P134 (12 of 44)**: see f |
| 64018367 | 10102 | 150 | `-probes -across -zones 3 -writers 1 -reads 20 -faults "all newqueriers"` | 13 | 3,183 | 7,736 | 323 | **P9 (182 of 3919), P29 (14 of 27484), P43 (3624 of 171696), P133 (325 of 1416), P134 (23 of 72)**: see f |
| 64018367 | 8202 | 60 | `-across -bulk 1000 -memory 384MiB -compact 10s -faults "spoil spoil kill" -gap 6s -roles "ingest ingest query query" -writers 1 -reads 15` | 9 | 1,876 | 3,448 | 118 | all held |
| 78c6c1bf | 10104 | 120 | `-probes -across -zones 2 -profile stalls -faults "spoil spoil kill pause cutpeers term join" -roles "ingest ingest query query ingest,query" -writers 1 -reads 25` | 14 | 2,728 | 7,760 | 252 | all held |
| fd131185 | 10105 | 150 | `-probes -across -zones 3 -compact 5s -writers 2 -reads 30 -faults "all newqueriers"` | 10 | 7,518 | 15,170 | 504 | all held |
| 62d8f8a1 | 10107 | 150 | `-across -zones 1 -profile stalls -gap 8s -longest 14s -roles "ingest ingest ingest ingest query ingest,query" -writers 2 -reads 15 -faults "kill kill spree term termblind pause pause cutpeers oneway partition isolate cutbucket latecommits late drop ingesters slow"` | 31 | 5,557 | 9,406 | 308 | all held |
| 62d8f8a1 | 10106 | 100 | `-probes -profile stalls -faults "abuses crowd" -sequences 1 -gap 3s -longest 12s -memory 512MiB -roles "ingest query ingest,query" -writers 1 -reads 15` | 12 | 2,065 | 5,222 | 178 | all held |
| 62d8f8a1 | 10108 | 120 | `-flushers -across -zones 1 -profile stalls -gap 6s -longest 12s -bulk 300 -memory 512MiB -compact 5s -roles "ingest ingest ingest query ingest,query" -writers 1 -reads 15 -faults "kill term term stutter stutter pause cutpeers oneway isolate cutbucket linger termrolling"` | 20 | 3,321 | 6,280 | 223 | all held |
| b0b9fdce | 10109 | 120 | `-across -before OLD -gap 8s -longest 15s -roles "ingest ingest query query ingest,query" -writers 1 -reads 15 -faults "kill queriers pause edit errors drop late receiver join term cutpeers cutbucket"` | 24 | 2,672 | 5,815 | 236 | all held |
| b0b9fdce | 10110 | 150 | `-herd 800 -across -zones 2 -gap 8s -longest 15s -roles "ingest ingest query query ingest,query" -writers 1 -reads 10 -faults "crash queriers kill pause edit edit editaway errors drop late receiver join cutbucket blindrules spoil rollback"` | 17 | 2,701 | 3,913 | 291 | all held |
| c2833a52 | 10111 | 150 | `-faults "termslow termslow narrow badrecord badobject noblocks" -compact 30s -gap 3s -longest 12s -profile stalls -sequences 1 -zones 1 -roles "ingest ingest ingest query query" -writers 1 -reads 10` | 4 | 3,151 | 4,935 | 274 | all held |
| c2833a52 | 10112 | 120 | `-herd 800 -across -before OLD -profile stalls -gap 6s -longest 20s -roles "ingest ingest query query ingest,query" -writers 1 -reads 10 -faults "kill spree pause pause stutter partition isolate late latecommits linger join term newqueriers"` | 23 | 2,674 | 5,148 | 293 | all held |
| 4131f2e2 | 10113 | 150 | `-probes -across -zones 3 -compact 20s -memory 384MiB -bulk 1000 -writers 1 -reads 25 -gap 8s -longest 15s -roles "ingest,query ingest,query ingest,query" -faults "kill spoil spoil stutter pause cutpeers cutbucket outage join term slow"` | 21 | 3,771 | 8,621 | 374 | **P78 (4 of 666)**: see g |
| 4131f2e2 | 10114 | 120 | `-probes -flushers -across -zones 2 -profile stalls -gap 5s -longest 12s -roles "ingest ingest ingest ingest query query" -writers 2 -reads 20 -faults "kill term termblind stutter pause oneway narrow queriers newqueriers latecommits join"` | 18 | 5,025 | 8,636 | 246 | all held |
| 5d6b83bf | 10115 | 60 | `-file -probes -across -gap 4s -longest 12s -faults "kill leader spree term termall killall queriers pause pauseleader join swap cutpeers partition cutall edit fsck" -roles "ingest ingest query query ingest,query" -writers 1 -reads 15` | 20 | 1,294 | 2,881 | 125 | all held |
| 9ab4f1fb | 10116 | 70 | `-across -profile stalls -gap 5s -longest 10s -faults "falseok falseok kill drop errors spoil" -roles "ingest ingest query ingest,query" -writers 1 -reads 15` | 21 | 1,741 | 4,227 | 143 | all held |
| 032b4723 | 10117 | 80 | `-across -faults none -zones 3 -compact 20s -memory 384MiB -bulk 1000 -writers 1 -reads 25 -roles "ingest,query ingest,query ingest,query"` | 0 | 2,640 | 6,197 | 160 | all held |
| 032b4723 | 10118 | 130 | `-across -faults ingesters -sequences 1 -longest 150s -gap 30s -profile stalls -roles "ingest ingest query query" -writers 1 -reads 10` | 3 | 1,776 | 3,981 | 251 | all held |
| 5fb6facf | 10119 | 120 | `-probes -across -zones 2 -profile stalls -gap 5s -longest 15s -roles "ingest ingest ingest ingest query query" -writers 2 -reads 20 -faults "zone pause pause partition cutall isolate stutter latecommits drop falseok queriers term"` | 24 | 4,622 | 8,585 | 237 | all held |
| 5fb6facf | 10120 | 100 | `-across -profile stalls -faults "outage longoutage" -sequences 1 -gap 25s -compact 20s -zones 3 -roles "ingest,query ingest,query ingest,query" -writers 1 -reads 10` | 3 | 2,230 | 4,285 | 223 | all held |
| 5fb6facf | 10121 | 70 | `-across -profile stalls -faults latecauses -sequences 1 -gap 3s -roles "ingest,query ingest,query" -writers 1 -reads 10` | 4 | 1,939 | 3,928 | 139 | all held |
| 5b2d3294 | 10122 | 150 | `-probes -across -zones 3 -compact 20s -memory 384MiB -bulk 1000 -writers 1 -reads 25 -gap 8s -longest 15s -roles "ingest,query ingest,query ingest,query" -faults "kill spoil spoil stutter pause cutpeers cutbucket outage join term slow latecauses latecauses"` | 21 | 4,241 | 9,740 | 311 | all held |
| 5b2d3294 | 10123 | 130 | `-herd 800 -across -gap 6s -longest 20s -roles "ingest ingest query query ingest,query" -writers 1 -reads 10 -faults "crash queriers kill pause pause isolate receiver receiver latecauses outage edit stutter"` | 21 | 3,174 | 5,105 | 288 | all held |
| 5b2d3294 | 10124 | 90 | `-probes -across -auth=false -profile stalls -faults "scenes crowd" -memory 512MiB -sequences 1 -gap 5s -longest 12s -zones 1 -roles "ingest ingest query query" -writers 1 -reads 15` | 6 | 2,199 | 4,755 | 182 | all held |
| 39989e11 | 10202 | 120 | `-herd 800 -across -before OLD -gap 6s -longest 15s -roles "ingest ingest query query ingest,query" -writers 1 -reads 15 -faults "kill queriers pause edit errors drop late receiver join term cutpeers cutbucket"` | 27 | 2,977 | 6,093 | 273 | all held |
| 39989e11 | 10201 | 120 | `-flushers -probes -across -zones 2 -profile stalls -gap 5s -longest 14s -roles "ingest ingest ingest ingest query query" -writers 2 -reads 20 -faults "kill kill kill term pause stutter zone partition cutall isolate latecommits falseok oneway"` | 22 | 5,333 | 9,389 | 247 | all held |
| 39989e11 | 10205 | 110 | `-probes -flushers -across -zones 2 -profile stalls -gap 6s -longest 25s -roles "ingest ingest ingest ingest query query" -writers 1 -reads 15 -faults "pausezone pausezone kill spoil"` | 13 | 2,346 | 5,606 | 246 | all held |
| 39989e11 | 10203 | 150 | `-probes -across -zones 3 -writers 1 -reads 20 -faults "all newqueriers"` | 6 | 3,170 | 4,473 | 358 | all held |
| 39989e11 | 10204 | 100 | `-across -profile stalls -faults "latecauses latecauses kill queriers pause outage receiver editaway" -gap 6s -longest 20s -roles "ingest ingest query query" -writers 1 -reads 10` | 14 | 2,540 | 3,914 | 219 | all held |
| 39989e11 | 8202 | 60 | `-across -bulk 1000 -memory 384MiB -compact 10s -faults "spoil spoil kill" -gap 6s -roles "ingest ingest query query" -writers 1 -reads 15` | 9 | 2,032 | 3,950 | 125 | all held |
| 39989e11 | 10206 | 60 | `-probes -across -faults none -compact 5s -roles "ingest ingest query query" -writers 1 -reads 15` | 0 | 1,747 | 4,115 | 108 | all held |
| 2a120bc9 | 10207 | 70 | `-herd 800 -across -profile stalls -gap 4s -longest 10s -roles "ingest ingest query query" -writers 1 -reads 15 -faults "edit editaway blindrules kill queriers pause latecauses"` | 10 | 1,517 | 3,265 | 135 | all held |

- f. The new reads took the manual at its word, that a TraceQL query's times apply to the spans that it yields. In a search they only choose the traces, and all matching spans of those are listed.
  Pail's model test demands just that, so the manual was incomplete. It now says so, and the witness demands exactly those spans. The witness also took the 404 of a trace that was not yet written for an error.
  With those two differences taken out of the records, both hold every promise.
- g. Two alerts paged a second time, 8 s after their ends. Their rows had come 18 and 41 s late, and for that case [the manual](../docs/rules.md#alerts-in-doubt) calls for a second page with `pail_doubt`.
  The witness did not know that case and did not record the mark, so **the record cannot show whether these two were right**. It now allows one such page, if it is marked, the row was late and the first episode was on time.
  A second reader found that this agrees with the manual, that it is looser than before by that one page, and that the manual's exception for long episodes is not checked.
  **Pail was at fault**, since those rows had come before the ends: see [ALE-54](bugs/ale-54-second-page-on-a-busy-node.md). The allowance would have hidden that, and is now narrower.
  The first episode must have missed over one interval, the row must have come after its end or that end have waited a minute, and every notice of the second must have the mark.
  The exception for long episodes is checked too, though no run reaches it: the receivers have no status, so an episode would have to last a day. An unmarked second page now also breaks P78 for a cause too brief to be demanded.
  In the same run the cores were overloaded. For 20 s, beginning 10 s after the last fault, the nodes acknowledged 37 writes of the ordinary tenants and refused about 1,350, so those fared no better than the tenant that flooded.
  The last node served again after 57.5 s, where P105 allows 60. With the same flood, no faults, no probes and the cores to itself (seed 10117), nothing was refused.

The witness does not check P140 to P146, P148 or P149, nor that TraceQL refuses by name what it lacks. Of a tail of lines that were sent again, it checks only that none comes too often.
Its load is far under the 42 MB a second at which a zone gets a second flusher.

## Fault tests that changed since dd706509

| Test | Verdict |
|---|---|
| `rules`: the oracle's judge | Narrower in all six places that were too wide. **The mend for seed 101308 had eased it:** with a hidden status and any fault, it excused any number of marked pages. It now excuses one for each episode and node |
| `logs`: hazard 46 | **Its 40 seeds had been cut to 16.** All 40 passed, and are back |
| `rules`: `TestANodeThatWasCutOffDoesNotLeaveAnAlertFiring` | As strict. It now also hides the record. With the old load, in 30 runs, the node revived nothing and sent the one end that was demanded |
| `ingest` and `lab/sim`: turns, now the crew | As strict. No limit, load or seed changed, and the faults are aimed at the calls that now carry the rows. A full flusher may decline rows, but must take them within 50 ms of having room |
| `metrics`: `requireSamePoints` | Stricter: 13 digits, where there were 9 |
| `metrics`: the reference for `stddev` | Right, since a shift changes no deviation. The reference now shares that step with Pail, and a test with an exact value covers it |
| `metrics`: the model's notes | The number in "over N samples" is no longer compared. The reference's is wrong |
| `traces`: `decodeAnyTime`; times of 0 in `metrics` and `jaeger` | As strict. The stores get the same rows, and the times that are now rejected have tests of their own |
| `cmd/pail` and `logql`: queries that had to pass a limit, and are now answered | As strict. Another query still meets each limit, and tests demand the new answers |
| `shard`: the parts of a flush | As strict. The old ten parts are still demanded beside another flush. Hazard 25, which had failed, is unchanged |
| `query`: quick reads beside a flood | Its scans yield every 2 ms, where it was 1. The work and the limits are the same, and the old timing passed 150 times in 150 |
| `rules`: a rule that is removed | It has one more rule. The old load passes too |
| `sched`: OVE-8; the oracle's ALE-49 and siege 60 | Stricter. They were marked as failing, and now gate unchanged |
| `lab/sim`: replacing the query nodes of 12 | Stricter. The marked test is gone because the one that gates now has its limit of 20 s |
| `node`: an index of traces that is read in parts | As strict. It reaches the same one block of 2.4 million rows by other flushes and merges, and asks the same of it |
| The witness's check of P78 | **Looser, by the one marked page that the manual calls for,** and narrowed since: see g. A spoilt reply, which used to excuse a 500, no longer does |

## What is promised of the changes since 8170ebf0

| Change | Promise | Checked by |
|---|---|---|
| Deletion | P160 to P162. [The manual](../docs/deleting.md) adds that a lift brings no row back, and that a deleted tenant's writes get 400. The list has neither | `-ledgers`, and by hand. P162 only in that no row is read after a lift |
| Retention of each signal | P163, P62 to P64 | by hand, once |
| Caches of graphs, packed PromQL, rates of histograms | none of their own: P2, P4, P37, P47, P64, P160. The manual does not mention `Cache-Control: no-store` | `-ledgers`, and by hand |
| Stored counts of lines, sliced sieves | P48, P119, P133, P137 | `-ledgers` on small blocks, and by hand on larger ones |
| Hot shards | P9. The changelog says that they split and move in one step | `-bulk` with `join` checks the answers, but not that a shard split, nor in how many steps |
| A zone that is cut off | P51, and the changelog | `-faults cutzone` |
| Format 4 | P123, P124 | `-before`, from both builds, with deletions of the old rows |

## Runs since 8170ebf0

These are all the runs, in order. Up to three shared five cores of an overloaded machine. All but seed 11107 also had `-across -profile stalls`, and all had `-writers 1`.

| Commit | Seed | Seconds | Flags | Faults | Writes | Reads | Alerts | Result |
|---|---|---|---|---|---|---|---|---|
| 6bbfd1c2 | 11101 | 120 | `-probes -flushers -zones 2 -gap 6s -longest 15s -roles "ingest ingest ingest ingest query query" -reads 15 -faults "kill term pause pausezone stutter zone partition partition cutall isolate latecommits join newqueriers"` | 19 | 2,498 | 5,588 | 237 | all held |
| 3ca43eda | 11102 | 100 | `-ledgers 2 -zones 2 -gap 10s -longest 10s -roles "ingest ingest,query query" -reads 5 -faults "kill term pause cutpeers isolate join leader"` | 21 | 2,565 | 4,005 | 195 | all held |
| 3ca43eda | 11103 | 100 | `-ledgers 2 -before 8170ebf0/bin -gap 10s -longest 10s -roles "ingest ingest,query query" -reads 8 -faults "kill term pause cutpeers queriers join"` | 17 | 2,501 | 3,861 | 209 | **P124 (1 of 1)**: see h |
| 3ca43eda | 11104 | 100 | `-ledgers 1 -sequences 1 -gap 10s -longest 15s -zones 3 -roles "ingest ingest ingest ingest,query ingest,query ingest,query" -reads 8 -faults cutzone` | 5 | 2,167 | 4,070 | 214 | all held |
| e7fb6e7c | 11105 | 100 | `-ledgers 2 -before b2bf69e/bin -gap 10s -longest 10s -roles "ingest ingest,query query" -reads 8 -faults "kill term pause cutpeers queriers join"` | 21 | 2,925 | 4,693 | 210 | all held |
| e7fb6e7c | 11106 | 130 | `-ledgers 2 -gap 20s -longest 10s -compact 5s -roles "ingest ingest,query query query" -reads 5 -faults "rollback nocheckpoint kill pause pauseleader late latecommits linger newqueriers cutall"` | 13 | 2,527 | 3,997 | 246 | all held |
| e7fb6e7c | 11107 | 20 | `-ledgers 1 -lie undelete -faults none -roles ingest,query -zones 1 -reads 5` | 0 | 1,081 | 1,900 | 38 | P160 (335 of 399), P161 (7 of 70), as the planted fault must |
| e7fb6e7c | 11108 | 100 | `-ledgers 1 -bulk 1000 -compact 10s -gap 10s -longest 10s -roles "ingest ingest query query query query" -reads 8 -faults "kill pause join join leader cutpeers stutter"` | 16 | 3,877 | 5,890 | 206 | all held |
| 3809fd10 | 11103 | 100 | `-ledgers 2 -before 8170ebf0/bin -gap 10s -longest 10s -roles "ingest ingest,query query" -reads 8 -faults "kill term pause cutpeers queriers join"` | 17 | 2,344 | 3,606 | 210 | all held |
| 3809fd10 | 11109 | 80 | `-ledgers 2 -probes -zones 2 -gap 8s -longest 10s -roles "ingest ingest ingest query ingest,query" -reads 10 -faults "kill term pause cutzone isolate join leader"` | 13 | 1,918 | 4,218 | 150 | all held |

- h. The witness demanded the block that stops b2bf69e's repair, which an upgrade from format 3 has no reason to leave. After such an upgrade it now demands that the older build's `pail repair --apply` stops at the format.
  The witness's own author made that change, and no second reader has checked it.

By hand, on one node:

- 41 reads over all the APIs showed some rows, and none did after their deletion or a retry. Another tenant kept its equal rows. Live tail and remote read were not among them.
- 3,294 graphs of 43 shapes were equal with and without `no-store`, through late samples, staleness markers, pairs, deltas and colliding senders. Nothing outside shows how many came from the cache. A graph went when its samples expired.
- Volumes and searches for rare words and tags were exact over 400,000 lines and 200,000 spans, through retries, merges and deletions: 531 answers.
- Only an admin of the tenant could delete, preview, list or lift. `/api/v1/cluster` also needs an admin, but any tenant's admin sees other tenants among its senders, as [the manual](../docs/security.md) says.

Three things were wrong at 3ca43eda:

1. **A lift over HTTP brought rows back.** A deleted write was sent again and acknowledged, and `DELETE /api/v1/deletions/ID` then lifted at once. `pail delete --lift` waits, and brought none back.
2. **`start=20270109` was taken for a second of 1970,** and so deleted all of a series. `2027` and `-3600` are read likewise. The command refuses them.
3. **`| regexp "password=(?P<p>.+)"` deleted every line of its streams,** though none matched. That is what LogQL means, but not what the manual seemed to say.

## Fault tests that changed since 8170ebf0

| Test | Verdict |
|---|---|
| `lab/sim`: a tiny node's backlog | As strict. It counts blocks merged away where it counted merges, which is the same for merges of two. Its load and time are unchanged |
| The witness's check of P78 | Stricter: see g. It no longer asks in `secondPage` that the first episode was on time, but the check itself still does |
| `rules`: the oracle | The judge is unchanged, and eleven more seeds gate. **Four new sieges that fail are marked as ALE-56, and not fixed** |
| `placement`: the parts of a hot shard leave owners that are behind | **Looser: its reports now have a load.** With the old ones no part moves, where seven must |
| `bucket`: a starved node's commit | The hedge is as strict. That such a node makes no copies was reversed on purpose, so the old test fails, and a new one demands the copies |
| LOG-19, ALE-52, TES-16 | Stricter. They were marked as failing, and now gate with the same input |
| `gunzip` | Gone with its package. Cut and damaged bodies are now tested through the API. Its fuzz test has no successor |
| `traces`: the limit of a search; `rules`: an alert that has moved | As strict. The first has another filter that no span meets |
| `metrics`: formulas and the decoder; old stores | As strict or stricter |
| `metrics`: hazards 34 and 35 | Its clock now sometimes stands still, which changes what its seeds draw. It demands the same answers |
| `columns`: random files | They use the level `Sorted` in place of `Tight`, which merges of logs still use |
| P125 | It was weakened to 12 s, and has its old words again. A starved node now keeps a backlog of writes in place of refusing it, so a write can still wait for over 3 s. No other promise changed |

## Runs since 3809fd10

All have `-probes -ledgers 2 -across -profile stalls -writers 1 -longest 10s` unless they say otherwise, and six cores.

| Mix | Seconds | Flags |
|---|---|---|
| zones | 80 | `-zones 2 -gap 8s -roles "ingest ingest ingest query ingest,query" -reads 10 -faults "kill term pause cutzone isolate join leader"` |
| upgrade | 100 | `-before b2bf69e/bin -gap 10s -roles "ingest ingest,query query" -reads 8 -faults "kill term pause cutpeers queriers join"` |
| rules | 150 | `-herd 200 -gap 8s -roles "ingest query query ingest,query" -reads 5 -faults "latecauses receiver edit kill pause queriers cutbucket crash stutter"` |
| flood | 100 | `-bulk 1000 -compact 10s -gap 10s -roles "ingest ingest query query query query" -reads 8 -faults "kill pause join newqueriers leader cutpeers stutter"` |
| all | 180 | `-profile hostile -zones 3 -gap 10s -reads 10` |
| crowded | 80 | no probes or ledgers, on two busy cores; `-gap 8s -roles "ingest ingest,query query" -reads 5 -faults "kill term pause stutter isolate join leader"` |
| emulator | 70 | no probes or ledgers; `-file -zones 1 -compact 10s -gap 8s -longest 8s -roles "ingest ingest,query query" -reads 5 -faults "kill term pause cutbucket late cutpeers leader"`, in a copy whose URL and proxies lead to the emulator. Garbage is not checked |

| Commit | Seed | Mix | Faults | Writes | Reads | Alerts | Result |
|---|---|---|---|---|---|---|---|
| 41e36eb9 | 12001 | upgrade | 25 | 2,569 | 4,549 | 205 | **P29, P93, P116 to P118, P120, P121, P137 and P138:** see i |
| 41e36eb9 | 13000 | zones | 12 | 2,111 | 3,891 | 158 | all held |
| 41e36eb9 | 12001 | upgrade | 24 | 2,438 | 4,277 | 205 | all held, with the mended witness |
| a draft of 712719d2 | 13001 | emulator, GCS | 16 | 1,725 | 2,634 | 137 | all held |
| a draft of 712719d2 | 13002 | emulator, Azure | 19 | 1,547 | 2,426 | 126 | all held |
| c69e1219 | 13003 | rules | 34 | 3,219 | 4,498 | 363 | all held |
| c69e1219 | 13004 | flood | 17 | 3,482 | 4,962 | 188 | all held |
| c69e1219 | 13005 | all | 20 | 3,744 | 6,774 | 424 | all held |
| 6a701b55 | 13006 | emulator, GCS | 18 | 1,471 | 2,166 | 136 | all held |
| 6a701b55 | 13007 | emulator, Azure | 19 | 1,345 | 2,291 | 140 | all held |
| 8dd51c08 | 13008 | zones | 14 | 2,097 | 3,759 | 155 | all held |
| 8dd51c08 | 13009 | upgrade | 23 | 2,460 | 4,511 | 237 | all held |
| d1a3b9f7 | 13010 | crowded | 16 | 1,938 | 3,240 | 174 | all held |
| 5df37e52 | 13020 | zones, on five cores | 14 | 1,878 | 3,869 | 162 | all held |
| 5df37e52 | 13021 | all, on five cores | 20 | 3,716 | 7,089 | 374 | all held |

- i. This seed had failed once before, and had then been run without `-probes` and not traced. That record is gone, so its other flags are a guess.
  **The witness was at fault.** Its probes asked b2bf69e for promises that only later builds make, or asked the new build about rows that b2bf69e had stored without their order, sender or temporality.
  Every failing probe had begun before the upgrade. Those probes now wait for it, which a second reader found as strict. Pairs, labels, tags and kinship are still written through the old build, and read through the new one.
  **One finding is a real limit, which the manual lacked.** Two colliding OTLP senders whose points b2bf69e stored, and which send them again after the upgrade, have a third series: a sum of rates was 203 for 103.
  By hand, a lone sender's counters and deltas counted once in seven patterns of retries across the upgrade.

By hand, on real processes:

- The routes of deletion, Tempo and the rulers refused each credential that lacks the right, and one that names another tenant. No tenant could list or lift another's deletion, and no namespace's name reached another tenant or API.
- **One tenant could stop all others from deleting,** by filling the 256 KiB that a store had for deletions. Since 87eaf4fe the other tenant can still delete.
- The counts of Loki's patterns added up to the lines in twelve random sets that were each sent twice, and each pattern passed its own lines as a filter. A promoted attribute could not replace `__name__`, `job` or a bucket's `le`.
- **On GCS, any 404 counted as an absent object.** Behind a proxy that had lost its route, a node called the store damaged and asked for a repair. Since 712719d2 that is an outage.
- 424 reads across two tenants equalled those of one tenant with the labels written out: fresh, from blocks, after a deletion in one, and after killing every node. No route showed a third tenant, and no label, metadata or parsed field passed for `__tenant_id__`.
- Stopping a query through another node ended its work everywhere within a second. No tenant saw or stopped another's. Usage and cardinality were exact.

## Fault tests that changed since 41e36eb9

These verdicts come from reading each beside its original.

| Test | Verdict |
|---|---|
| `ingest`: a zone on a shared link | Stricter. Both of its first limits are back |
| `lab/sim`: a zone without one of its machines | Stricter |
| `lab/sim`: hazard 17, many epochs | Flushes and sweeps have their first limit, and all garbage has 3 s. The store's rest, which had that first limit too, now has 40 s |
| `lab/check`: alerts that are owed | As strict |
| `lab/sim` with `-replay` | No limit or script changed. **The gate now sees one schedule for each commit,** so a rare failure shows only under other seeds |
| `bucket`: conformance; SeaweedFS | As strict |
| `rules`: the oracle's judge | **Looser by one case, which the manual calls for.** An alert that a restart of Alertmanager cut may be announced again within a minute of some node being able to send, where it had 2 minutes in all |
| `e2e`: hazard 24 | The same, unless late rows have widened a merged block. **Its second merge is then not demanded,** but some merge still is |

## Runs since 9c8b5b76

These are all the runs, with seeds that were chosen beforehand. Up to three shared three cores of a crowded machine. All have `-across -profile stalls -writers 1 -reads 5 -roles "ingest ingest,query query"` unless they say otherwise.

| Commit | Seed | Seconds | Flags | Faults | Writes | Reads | Alerts | Result |
|---|---|---|---|---|---|---|---|---|
| 3520fe87 | 26001 | 150 | `-ledgers 2 -gap 10s -longest 10s -faults "kill term pause cutpeers cutbucket isolate join leader latecommits"` | 28 | 2,655 | 4,065 | 285 | all held, through 70 deletions |
| 3520fe87 | 26002 | 150 | `-gap 8s -longest 10s -roles "ingest query query ingest,query" -faults "latecauses receiver edit kill pause queriers cutbucket crash stutter"` | 28 | 2,977 | 4,353 | 435 | all held |
| 3520fe87 | 26004 | 120 | `-ledgers 2 -before 9c8b5b76/bin -gap 10s -longest 10s -faults "kill term pause cutpeers queriers join"` | 22 | 2,296 | 3,483 | 294 | **P83 (52 of 2770)**: see j |
| 3520fe87 | 26003 | 150 | `-ledgers 1 -gap 12s -longest 10s -compact 5s -faults "rollback rollback nocheckpoint kill pause late cutpeers"` | 15 | 2,593 | 3,826 | 286 | all held, but no rollback came: see k |
| 6cd98991 | 26006 | 90 | `-ledgers 2 -faults none` | 0 | 2,162 | 3,228 | 291 | **P35 (5 of 3427)**: see l |
| 6cd98991 | 26005 | 270 | `-ledgers 1 -gap 14s -longest 10s -faults "kill term pause cutpeers cutbucket isolate leader late spoil"` | 45 | 4,200 | 6,546 | 515 | all held, but nothing was lifted: see m |
| 6cd98991 | 26007 | 170 | `-ledgers 1 -sequences 1 -gap 8s -longest 14s -faults "rollback rollback rollback kill pause"` | 5 | 3,501 | 3,257 | 395 | all held. Repair left three old checkpoints alone, and lost nothing once each was deleted |
| 6cd98991 | 26006 | 90 | as before, with no other run beside it | 0 | 2,178 | 3,235 | 295 | all held: the control of l |
| decd0e7f | 26008 | 330 | `-ledgers 1 -gap 14s -longest 10s -faults "kill term pause cutpeers cutbucket isolate leader latecauses receiver edit"` | 56 | 5,321 | 8,271 | 1,158 | all held, through 89 deletions and 20 lifts |
| 9c8b5b76 | 26009 | 60 | `-ledgers 1 -faults none -roles ingest,query -zones 1`, without `-across` | 0 | 1,428 | 2,274 | 102 | P342 (8 of 8) and P370 (82 of 82), as a build without the built-in alert and the rejections must |

- j. **The witness was at fault.** The rule that always fails had failed under the old build too, which has no built-in alert. The new build replayed those times, and named them with `replay_failed`, as the manual says.
  The witness now accepts that for this rule alone, and only for times before the upgrade. The same record then passes. That change has had no second reader.
- k. A rollback is left out in silence while another repair is on. So the suite now has seed 26007, which deals one fault at a time.
- l. **The cores were full.** One node refused four writes for want of CPU within a second, and a fifth a minute later. Three runs then shared the cores. At the first time they were 1% idle, with 90 to 94% taken at normal priority. At the second none was idle, and the host stole 6 to 17%.
  In the control, work at normal priority took 70% at most, and no write was refused.
- m. The witness never sent `stored_by` again, so under load each lift waited for newer writes. It did not try to lift deletions of logs either. It now does both, which has had no second reader.

By hand, on one node:

- Fourteen read routes refused an unknown parameter by name, and eighteen refused `X-Prom-Label-Policy`. **Lists of rules and alerts pass over unknown parameters,** on purpose, which the manual had not said.
- The built-in alert of a rule that had been mended kept its times through three kills. It still fired after 8 minutes while the receiver's status had no routes, and ended once it had.

## What is promised since 9c8b5b76

All 356 promises are still listed. Those that promise less are in the changelog, but for P188, which now lets limits.md hold a case that has no failing test. P172 now says that an open node on loopback goes on, which P39 had already promised.
The built-in alert was in P7, P76, P82, P130 and P342, backups in P367 and P368, and reads under damaged listings in P139. Nothing promised rejected rows, refused parameters, `--at`, what a salvage keeps, or that the built-in alert outlasts a crash. P369 to P373 do now.

## Checkers that changed since 9c8b5b76

| Test | Verdict |
|---|---|
| The witness: rows that deletions reject | As strict. Any other 400 still breaks P29, and the counts must be exact. A rejection is owed only while all is calm, and the suite had no calm run with deletions, so it has one now |
| The witness: the built-in alert | Stricter, and once too strict: see j. It excuses no page. That the built-in alert ends is not checked, since it outlasts a run |
| The witness: `rollback` | As strict about losses, and the first repair's text is now checked too. It takes the manual's way of deleting the checkpoint, so no run of the witness meets a salvage, or a backup |
| `lab/bugs`: operator-5, operator-7 and guards-3 | As strict. Each passes, and without its new demands on a write's status each still shows its bug on 872a33df |
| `e2e`: deleted rows through kills | Stricter, by reading. The late copies are still stored, hidden and purged, and another node must reject them |
| `lab/check`: the built-in alert | As strict, by reading. Only `too_slow` could excuse a lost page, and the ticks that it leaves out would still fail the run |

## What the changes since 686565e8 could break

| Change | Promises |
|---|---|
| Ingesters and query nodes flush and merge from the bucket | P1, P4, P8, P10, P12, P19, P58, P59, P61, P160, P161, P290, and that retention is the least time for which a row stays |
| Second replicas load nothing old, and a zone reads only some sections | P2, P3, P9 to P11, P36, P37, P364 |
| The bound on a replica's scans, third replicas and placement | P2, P7, P9, P29, P35, P49, P291 |
| A slow node has another answer its reads | P2, P17, P36, P37, P178, P269, P282, P283, and a tenant's limit on a query's size |
| The hour only for names that are asked for, and sheets | P4, P25, P27, P116, P160, P166 |

## Runs since 686565e8

These are all the runs, with seeds that were chosen beforehand. Up to five shared five cores of a crowded machine. **None found a loss or a wrong answer.**
The witness had `-across -profile stalls -writers 1 -reads 5`, and four or five nodes.

| Commit | Seed | Seconds | Flags | Faults | Writes | Reads | Alerts | Result |
|---|---|---|---|---|---|---|---|---|
| b378128d | 41001 | 180 | `-ledgers 2 -longest 100s -faults "queriers queriers kill ingesters"` | 18 | 2,845 | 3,067 | 375 | all held |
| b378128d | 41002 | 130 | `-probes -ledgers 1 -longest 30s -faults "stutter stutter stutter kill join"` | 13 | 2,635 | 4,541 | 487 | all held |
| 49254e9f | 41003 | 150 | `-ledgers 1 -compact 30s -zones 3 -longest 45s -faults "newqueriers queriers join zone cutbucket pause"` | 10 | 2,826 | 4,611 | 292 | all held. A first start from the wrong folder ran nothing |
| f1fd8ba6 | 41004 | 140 | `-probes -ledgers 1 -longest 45s -faults "queriers newqueriers stutter kill join cutbucket"` | 12 | 2,677 | 4,454 | 630 | all held |
| 0a121695 | 41005 | 80 | `-ledgers 1 -longest 20s -faults "queriers stutter kill join cutbucket pause"` | 14 | 2,277 | 3,514 | 189 | all held |
| 49254e9f | 41501 | 120 | `pail-lab check --alerts --rate 20 --memory 700MiB --age 20m` | 25 | 31,106 | 33,638 | 569 | no violation. Its audit took about five minutes, on nodes that were short of memory |
| f1fd8ba6 | 41502 | 60 | `pail-lab check --rate 12 --memory 1GiB` | 28 | 1,624 | 7,579 | | no violation |
| 0a121695 | 41503 | 45 | the same | 22 | 790 | 3,530 | | no violation |

Throw-away scripts added what those lack, on real processes and with two tenants.

**Every query node is away.** Three ingesters take all signals, with retries and clients that give up, and one is killed every 12 to 30 s. Meanwhile rows are deleted and the retention is shortened.
Every row is compared after the return, and again after more retries and a kill of all nodes. Then `pail fsck` runs.

| Commit | Seed | Away, s | Who flushed | Writes | Result |
|---|---|---|---|---|---|
| b378128d | 41101 | 140 | ingesters | 2,672 | exact. The script gave its lifts 20 s, which was too short, and its retention of a day removed nothing, since rows stay from their arrival |
| b378128d | 41102 | 130 | the query nodes' drain | 25,951 | exact |
| b378128d | 41103 | 230 | ingesters | 3,734 | exact. Two lifts ended without any query node, and only the rows that were then sent again came back |
| 49254e9f | 41104 | 170 | ingesters | 2,318 | exact, with one tenant's retention at a minute. None of its rows was missing within that minute, and the other tenant lost none |
| f1fd8ba6 | 41105 | 150 | ingesters | 2,121 | exact. Deletions whose rows were still stored could not be lifted |
| f1fd8ba6 | 41106 | 125 | the query nodes' drain | 18,785 | exact, and likewise |

**A node runs for a fifth of the time** (seeds 41301 on b378128d, and 41302 on f1fd8ba6). 68 requests got the same status and body from it as from a fit node.
They had good, wrong and missing credentials, one or two tenants, a limit on a query's size, gzip, remote read, forms of 70 KB, and replies on both sides of 1 MiB.
40 reads saw the write just before them, 12 saw the rule file just stored, and a new or revoked credential counted at once.
A query that it had passed on was listed once, under the other node, and only for its tenant. It ended when it was stopped or its client left, and moved to a third node when the second was killed.
The first run did not show those last two, since its query was cached.

**Metrics with 80 minutes of past are first asked for at different times,** through kills, pauses, splits, late samples and deletions. Samples, sums, graphs and listings are compared with a model. One metric is asked for all the time, and gets sheets.

| Commit | Seed | Seconds | Names | Answers | Result |
|---|---|---|---|---|---|
| b378128d | 41201 | 480 | 300 | 2,345 | exact, with one shard split into six |
| 49254e9f | 41202 | 200 | 6 | 9,737 | exact. One node read 11,436 series from sheets, and 107 without |
| f1fd8ba6 | 41203 | 420 | 80 | 8,170 | exact, with the same splits |

No run aimed at a third replica, or at a replica that stays full. One node of seed 41501 refused over 2,500 scans as full. The scripts' metrics have no pairs, histograms or OTLP, which only the witness's probes sent.

## Tests that changed since 686565e8

| Test | Verdict |
|---|---|
| `rules`: the rig leaves out a young alert's repeats | As strict. It leaves out only those that are 10 s apart, in the first minute, and of an alert that Alertmanager still has. Planted repeats every 5 s failed seven tests, and repeats that go on after the minute failed the new one. Quick repeats after a rival's end passed the eight tests that were tried, though the rig shows those |
| `rules`: a rival's story, and an alert that Alertmanager refuses | As strict. Each demands its exact story with the new repeats. The other node may only say that the alert fires |
| `lab/sim`: the plain ingester compacts every 30 minutes | Each test is as strict, **but most no longer run an ingester as it is shipped.** With one that compacts every second, 380 passed. Four failed and one looped, each because it lacked the backlog that it begins with. Three more with that one's beginning were left out, and the run's time ended before the last ones did |
| `lab/sim`: hazard 42 | As strict. It now demands that a second replica of metrics waits, and its limits are unchanged |
| `delivery`: hazard 43 | Stricter. A segment may be read once, where it could be five times |
| `compact` and `lab/sim`: ingesters and a shard that is held; `cluster`: recovery | As strict about the new rules. All are newer than 686565e8. Nothing now bounds the backlog of a shard whose holders cannot put blocks, as in 9c8b5b76 |
| `placement`, `cluster`'s scans, `query`, `sched`, `segment`, `ingest`, `backup`, `interop`, live tails across lifts | As strict or stricter. drills-6, fifth-3, the seeds of ALE-65 and one case of restores-1 now gate |
| `metrics`: the hour, and warming | As strict about the new rule. They ask for the metric first, and then demand what they did |
| `bucket`: a node that finds a probe's record | It may make 20 requests where it had 8, on purpose, and must now catch more flaws |
| A starved ingester's writes; a hedge into a queue; a stopped node's scans | Each was added and removed with its rule since 686565e8, so no older demand is lost |
| The benchmark's audit: shared counts | As strict, by reading. The slices cover the same rows, a count that is right by presumption is exact, and every other goes to the merge. **So a loss among the busiest services' lines may show only once the parts' reports are merged** |
| The benchmark's audit: its time | **Looser.** It has 10 minutes in place of 5, and asks again after giving up if other reads were answered. No promise rests on that time, and an audit that lacks an answer still fails. The limit is back at 5 minutes, since the whole fleet's audits took one |

## Runs since abc48587

Buffers are now lent, messages between zones are compressed, and flushers, copies and surveys follow measured delays. That could break:

| Of | Promises |
|---|---|
| Writes | P1, P4 to P6, P10, P12, P19, P34, P35, P43, P44, P115, P149 |
| Tokens | P2, P13, P18, P40, P41 |
| Freshness | P3, P36, P38, P53 |
| Strong reads | P37, P75, P127 |
| Peers and recovery | P9, P11, P51, P95, P100, P105, P107 |

These are all the runs, with seeds that were chosen beforehand, on four or five cores that other tests shared. Every node spoilt each buffer that it put back, by an overlay of `spare.Put`.
**None found a loss, a wrong answer or a data race.** No run aimed at P127 or P149, or had more than 32 nodes.

| Commit | Program and seed | Seconds | What it had | Writes | Reads | Result |
|---|---|---|---|---|---|---|
| dae132c8 | witness 770101 | 200 | 3 zones, and faults aimed at flushers | 7,964 | 20,048 | all held |
| dae132c8 | check 880101 | 180 | 3 zones, 512 MiB | 6,131 | 29,810 | all held |
| dae132c8 | check 880102 | 150 | `-race`, six nodes on four cores | 4,900 | 11,231 | **failed:** 6 `incident`, 351 `refused`, 2,979 `unavailable` |
| dae132c8 | check 880102 | 150 | the same without `-race`, as a control | 2,112 | 9,579 | all held |
| 0e2fde66 | witness 770102 | 200 | all faults, `-bulk 1000`, 384 MiB | 8,981 | 17,900 | all held |
| 0e2fde66 | witness 770103 | 120 | `-race`, five nodes | 2,708 | 4,495 | all held |
| 777b2cc7 | bench 880103 | 150 | scale 0.02, kills, pauses and `--kill-all` | 480 a second | 9,727 | no violation, and none of 3,250,636 rows missing |
| 777b2cc7 | witness 770104 | 150 | probes, a ledger, outages and spoilt replies | 3,274 | 5,833 | all held |
| c9956ed7 | witness 770105 | 120 | `-race`, 3 zones, `-bulk 100` | 3,826 | 5,626 | all held |
| 395b7343 | check 880104 | 180 | alerts, nine nodes of 384 MiB | 6,135 | 30,743 | all held |
| 395b7343 | witness 770106 | 100 | no faults | 4,171 | 11,612 | all held |
| 7ea18eb2 | witness 770107 | 150 | replicas that fall far behind, `-bulk 500`, 384 MiB | 6,682 | 14,989 | all held |
| 7ea18eb2 | witness 770108 | 120 | the like with `-race` | 2,901 | 4,303 | all held |
| 025ebf69 | witness 770109 | 100 | a ledger, 512 MiB | 4,743 | 12,193 | all held |
| 025ebf69 | check 880105 | 150 | 3 zones, 384 MiB | 5,905 | 28,810 | all held |

**In the run that failed,** the nodes did not serve a minute after the last fault, and compaction was 134 epochs behind after three. They said that they lacked CPU, and the machine's load average reached 141.
The control points to that too, but it ran on a quieter machine. Nothing was changed for it, and the older build was not tried with `-race`.

**Real nodes refused strangers:** junk after the peers' first byte, HTTP/2 in the clear, and TLS with no certificate or a foreign one. Answers stayed exact beside 300 silent handshakes, a frozen peer, and another store's node at a dead one's address.
A node of 9c8b5b76 refuses the store. **Builds from before and after the compression both have call version 5, and misread each other.** Two such nodes kept apart and answered rightly, but logged "malformed data" and not "another release". Neither is a release.

## Tests that changed since abc48587

| Test | Verdict |
|---|---|
| `lab/sim`: strong reads share their requests | **Looser,** at 900 requests where it allowed 160. Strong reads now make 760, [on purpose](store-delays.md). It is tight about the new rule: surveys one listing apart make 996, and fail it |
| `lab/sim`: an outage does not send every ingester off alone | Unchanged. The sender was mended, and 30 runs of 30 passed |
| `ingest`: commits follow the bytes | As strict. Two cases moved to a store with puts of 50 ms, since a quick one now gets no copies, and two were added |
| `peer`: traffic is counted once | As strict. It sends noise, which does not shrink |
| `lab/sim`: the network copies each message | Right for the new contract, but the simulation cannot see a buffer that gRPC still holds. `TestARequestThatWasGivenUpArrivesWholeOrNotAtAll` does, and fails without the copy |
| `shard`: one scan at a time chases a backlog | Stricter. As read, a scan whose commits have come may now wait up to 6 s behind one whose commits have not, where it looked again in 200 ms |
| The other lines in `ingest`, `shard` and `cluster` | Only signatures changed |

**The bound on shared runs holds nobody for ever,** since each run has a timeout and none joins its own kind. After 40 outages of up to 100 s, a refresh saw the store's return within 0.81 s, and within 0.59 s without the bound.
**The fix of blind-4 holds.** Its seed fails without it. Of 400 new worlds with a move in two steps, none lost a page, and two [disagree as they did before](bugs/reference-7-rare-worlds-that-disagree.md).

## The last check of this release

A model that wrote none of the code added P374 to P391 to the list, and taught the witness what it lacked. All runs shared eight cores, up to six at a time, so they say nothing of speed.
The seeds of the last check were written here before the code was frozen at da2fac69. They are those of the suite plus 700,000, and 710001 to 710020 for further runs. Only seed 650010 was run twice, the second time after its bug had been mended.

### The suite on da2fac69

`SHIFT=700000 LANES=5 lab/witness/suite`. Its 30 runs had 659 faults, 241,174 acknowledged writes, 541,968 answered reads and 20,922 alerts that had to fire.

| Seed | Faults | Writes | Reads | Alerts | Result |
|---|---|---|---|---|---|
| 700005 | 14 | 8,668 | 16,548 | 405 | all held |
| 700006 | 35 | 10,007 | 24,501 | 860 | all held |
| 700007 | 7 | 13,127 | 31,132 | 647 | all held |
| 700009 | 0 | 10,441 | 27,040 | 485 | all held |
| 700010 | 47 | 29,077 | 55,974 | 2,255 | all held |
| 700011 | 16 | 9,804 | 22,866 | 480 | all held |
| 700012 | 25 | 6,136 | 15,714 | 795 | all held |
| 700013 | 10 | 28,792 | 69,591 | 1,690 | all held |
| 700015 | 73 | 26,221 | 58,203 | 1,816 | all held |
| 700016 | 21 | 6,455 | 15,302 | 477 | all held |
| 700017 | 48 | 2,883 | 6,176 | 270 | all held |
| 700018 | 50 | 4,718 | 7,791 | 488 | all held |
| 700201 | 26 | 2,724 | 6,380 | 253 | all held |
| 700202 | 17 | 5,063 | 10,414 | 1,114 | all held |
| 700203 | 26 | 9,830 | 25,194 | 688 | all held |
| 700401 | 9 | 14,356 | 25,692 | 390 | all held |
| 700402 | 3 | 7,555 | 12,592 | 1,662 | all held |
| 700403 | 3 | 6,086 | 11,248 | 653 | all held |
| 700501 | 9 | 1,946 | 4,436 | 203 | all held |
| 700601 | 22 | 6,069 | 26,069 | 605 | all held |
| 700602 | 17 | 4,615 | 7,567 | 843 | all held |
| 700603 | 39 | 3,243 | 6,859 | 406 | all held |
| 700604 | 33 | 3,755 | 21,560 | 644 | all held |
| 700605 | 37 | 3,330 | 5,004 | 439 | all held |
| 700606 | 36 | 4,044 | 10,402 | 732 | all held |
| 707102 | 9 | 2,414 | 4,322 | 326 | all held |
| 711102 | 19 | 2,103 | 3,275 | 315 | all held |
| 711104 | 4 | 2,240 | 4,153 | 342 | all held |
| 726006 | 0 | 2,016 | 3,251 | 303 | all held |
| 726007 | 4 | 3,456 | 2,712 | 336 | all held |

| Aim | What shows that it was met |
|---|---|
| Packet loss | The kernel dropped 115,952 packets of peers, of the bucket and of clients, in network namespaces of the runs' own |
| Sheets | Reads of often asked metrics selected 606,672 series, and the nodes' counters say that 630,903 came from sheets. The counters include all other reads, which took 51,625 in seed 710005, a run without such metrics. So by estimate sheets served most of those reads, but no single answer is tied to one |
| Flushes without query nodes | Nodes that only ingest put 1,511 blocks. Packs were not built, so there are none to check |
| Backups | 55 were whole, and 11 were killed or failed. Nodes served 16 restored or salvaged stores, and answered 6,028 reads of them |
| Narrowed readers | 397,325 checks of reads and tails, by credential, by a person's groups and by header |
| The disk cache | 5,335 files were spoilt, and reads rejected 146 |
| Retention by selector | 2,387 reads. They show that rows stay, and not that they go in time |
| Exports | 7,334 exports, each held to what a strong read owes. None had `--keep-going` |

### Runs on later commits

BASE is a build of 060914c1, FROZEN one of da2fac69, and OLD one of 9c8b5b76.

| Commit | Seed | Seconds | Flags | Faults | Writes | Reads | Alerts | Result |
|---|---|---|---|---|---|---|---|---|
| 919b69fc | 710002 | 240 | `-spanrules -ownreceivers -exports -teams -across -profile stalls -writers 1 -reads 10 -gap 4s -longest 20s -sequences 3 -roles "ingest,query ingest,query ingest,query" -faults "cutpeers cutpeers slow pause kill receiver receiver outage edit crash"` | 61 | 3,203 | 5,441 | 622 | all held |
| 919b69fc | 710003 | 200 | `-beside BASE -probes -ledgers 1 -across -zones 3 -writers 1 -reads 10 -gap 8s -roles "ingest ingest ingest ingest query query ingest,query"` | 17 | 3,650 | 6,591 | 553 | all held |
| 919b69fc | 710004 | 150 | `-before OLD -probes -ledgers 1 -across -gap 8s -roles "ingest ingest query query ingest,query" -writers 1 -reads 10` | 24 | 2,724 | 4,494 | 400 | all held |
| 7e99a9f9 | 710005 | 200 | `-disks -exports -teams -backups 2 -ledgers 1 -across -profile stalls -writers 1 -reads 20 -gap 6s -longest 15s -roles "ingest ingest,query query" -faults "outage outage cutbucket drop errors loss rot kill pause"` | 37 | 3,319 | 9,213 | 401 | all held |
| 7e99a9f9 | 710006 | 240 | `-herd 200 -spanrules -ownreceivers -across -profile stalls -writers 1 -reads 5 -gap 5s -longest 20s -roles "ingest query query ingest,query" -faults "receiver receiver edit editaway latecauses kill pause queriers cutbucket crash stutter slow cutpeers"` | 35 | 4,677 | 5,833 | 676 | all held |
| 7e99a9f9 | 710007 | 200 | `-flushers -beside FROZEN -across -zones 1 -profile stalls -gap 6s -longest 12s -roles "ingest ingest ingest ingest query ingest,query" -writers 2 -reads 10 -faults "kill term termslow stutter pause cutpeers isolate cutbucket termrolling outage loss"` | 33 | 7,058 | 11,371 | 407 | all held |
| 7e99a9f9 | 710008 | 150 | `-probes -ledgers 1 -across -zones 3 -gap 8s -writers 1 -reads 20 -faults "all loss"` | 14 | 4,059 | 9,588 | 985 | all held |
| d70cb076 | 650010 | 240 | `-across -compact 30s -memory 512MiB -writers 3 -zones 3 -roles "ingest,query ingest,query ingest,query"` | 24 | 16,317 | 31,888 | 867 | all held |
| d70cb076 | 710010 | 420 | `-across -compact 30s -memory 512MiB -writers 3 -zones 3 -roles "ingest,query ingest,query ingest,query"` | 36 | 19,111 | 37,925 | 1,523 | all held |
| d70cb076 | 710011 | 240 | `-herd 200 -spanrules -ownreceivers -across -profile stalls -writers 1 -reads 5 -gap 5s -longest 20s -roles "ingest query query ingest,query" -faults "edit edit edit editaway blindrules receiver kill pause queriers cutbucket crash cutpeers"` | 42 | 3,941 | 4,681 | 503 | all held |
| d70cb076 | 710012 | 200 | `-exports -sheets 2 -teams -backups 3 -disks -selectors -ledgers 1 -across -profile stalls -gap 6s -longest 15s -writers 1 -reads 10 -roles "ingest ingest query query" -faults "loss loss rot kill pause outage edit term"` | 44 | 3,456 | 16,497 | 656 | all held |

The product's code in d70cb076 is that of 8845b3f3, the last fix. The whole suite was not run on it.
No run moves a rule to a paused group or a longer offset, or revokes a credential during an export, so only their own tests check those fixes. A seed does not repeat the timing, so the second run of 650010 does not show that routing-1 is gone.

### Runs before the freeze

| Commit | Seed | Seconds | Flags | Faults | Writes | Reads | Alerts | Result |
|---|---|---|---|---|---|---|---|---|
| 060914c1 | 640001 | 420 | `-probes -ledgers 1 -across -zones 3 -faults "all newqueriers stutter cutzone pausezone falseok spoil"` | 37 | 16,085 | 37,493 | 953 | **P78 (2 of 1718), P83 (1 of 8096)**: see n |
| 060914c1 | 640002 | 300 | `-bulk 1000 -memory 384MiB -compact 10s -across` | 24 | 11,583 | 24,658 | 1,154 | all held |
| 060914c1 | 640003 | 300 | `-faults "badrecord tailaway badobject lateretry" -compact 30s -gap 5s -profile stalls -sequences 1 -zones 1 -roles "ingest ingest query query" -writers 1 -reads 10` | 4 | 5,871 | 9,738 | 675 | all held |
| 060914c1 | 640010 | 70 | `-sheets 1 -teams -backups 2 -disks -selectors -ledgers 1 -across -profile stalls -gap 5s -longest 10s -writers 1 -reads 15 -roles "ingest ingest,query query" -faults "loss rot kill loss"` | 17 | 1,783 | 6,147 | 236 | all held |
| 060914c1 | 640005 | 240 | `-faults "rollback nocheckpoint kill pause late cutpeers" -ledgers 1` | 18 | 10,896 | 17,446 | 551 | all held |
| 060914c1 | 640011 | 90 | `-lie "wide immortal future past unaudited unselected unused lossless idle" -sheets 1 -teams -backups 2 -disks -selectors -ledgers 1 -across -profile stalls -gap 3s -longest 5s -writers 2 -reads 15 -roles "ingest ingest query" -faults "loss rot noqueriers"` | 6 | 5,072 | 6,464 | 227 | failed, as it must: see below |
| 060914c1 | 640012 | 240 | `-sheets 2 -teams -backups 3 -disks -selectors -ledgers 1 -probes -across -zones 3 -faults "all loss loss loss loss loss rot rot rot" -gap 10s -writers 1 -reads 20` | 18 | 4,759 | 20,867 | 715 | all held |
| 060914c1 | 640013 | 240 | `-sheets 1 -teams -backups 3 -ledgers 2 -across -zones 2 -profile stalls -faults "noqueriers kill term loss pause cutbucket" -roles "ingest ingest ingest query query" -gap 10s -writers 1 -reads 10` | 15 | 4,794 | 9,970 | 559 | all held |
| 060914c1 | 640004 | 300 | `-probes -across -faults "all abuses scenes"` | 25 | 12,537 | 28,564 | 1,417 | all held |
| 25244d42 | 640020 | 200 | `-beside BASE -sheets 1 -teams -backups 2 -probes -ledgers 1 -across -zones 3 -writers 1 -reads 20 -gap 8s -faults "all loss loss"` | 18 | 4,513 | 15,987 | 1,005 | all held |
| 25244d42 | 640021 | 200 | `-backups 4 -ledgers 2 -selectors -across -profile stalls -writers 1 -reads 10 -gap 6s -longest 15s -roles "ingest ingest,query query" -faults "late latecommits linger drop spoil errors kill pause slow falseok"` | 35 | 3,391 | 6,909 | 406 | all held |
| 623d4144 | 640031 | 150 | `-spanrules -ownreceivers -across -profile stalls -writers 1 -reads 5 -gap 6s -longest 20s -roles "ingest ingest,query query query" -faults "kill cutbucket cutbucket outage pause isolate receiver crash errors loss"` | 23 | 2,771 | 3,998 | 317 | all held |
| 623d4144 | 640033 | 30 | `-lie "unseen shared" -spanrules -ownreceivers -faults none -writers 1 -reads 5 -roles ingest,query` | 0 | 3,618 | 5,604 | 57 | failed, as it must: see below |
| 25244d42 | 640022 | 200 | `-sheets 3 -teams -across -compact 30s -profile stalls -writers 1 -reads 10 -gap 6s -longest 15s -roles "ingest ingest query query query" -faults "loss loss latecommits late join newqueriers kill pause stutter cutbucket oneway"` | 35 | 3,820 | 21,755 | 798 | all held |
| 25244d42 | 640023 | 200 | `-backups 3 -ledgers 1 -across -profile stalls -sequences 1 -gap 8s -longest 14s -roles "ingest ingest,query query" -writers 1 -reads 5 -faults "rollback nocheckpoint badobject badrecord kill"` | 4 | 4,191 | 5,602 | 411 | all held |
| 060914c1 | 640040 | 330 | `-across -profile stalls -writers 1 -reads 2 -gap 3s -longest 20s -sequences 3 -roles "ingest,query ingest,query ingest,query" -faults "cutpeers cutpeers slow pause kill"` | 91 | 4,803 | 5,608 | 1,115 | all held |
| e3fbdc06 | 640050 | 200 | `-beside BASE -probes -ledgers 1 -across -zones 3 -writers 1 -reads 20 -gap 8s -roles "ingest ingest ingest ingest query query ingest,query"` | 19 | 4,808 | 11,105 | 1,073 | all held |
| e3fbdc06 | 640051 | 150 | `-before OLD -probes -ledgers 1 -across -gap 8s -roles "ingest ingest query query ingest,query" -writers 1 -reads 15` | 18 | 3,981 | 8,693 | 553 | all held |
| e3fbdc06 | 640052 | 200 | `-flushers -across -zones 1 -profile stalls -gap 6s -longest 12s -bulk 300 -memory 512MiB -compact 5s -roles "ingest ingest ingest query ingest,query" -writers 1 -reads 15 -faults "kill term term stutter stutter pause cutpeers oneway isolate cutbucket linger termrolling termslow outage"` | 31 | 5,113 | 9,800 | 696 | all held |
| e3fbdc06 | 640061 | 80 | `-exports -teams -selectors -across -profile stalls -writers 1 -reads 30 -gap 4s -longest 10s -roles "ingest ingest,query query" -faults "kill pause join cutpeers latecommits"` | 17 | 2,142 | 7,143 | 165 | all held |
| e3fbdc06 | 640063 | 15 | `-lie half -exports -faults none -writers 1 -reads 60 -roles ingest,query` | 0 | 663 | 4,376 | 28 | failed, as it must: see below |

The suite was also begun on ca411f16 with `SHIFT=650000`, and stopped after nine runs to make room for the last check.

| Seed | Faults | Writes | Reads | Alerts | Result |
|---|---|---|---|---|---|
| 650007 | 7 | 11,035 | 29,066 | 631 | all held |
| 650009 | 0 | 9,330 | 26,239 | 504 | all held |
| 650010 | 48 | 24,452 | 40,626 | 2,183 | **P7 (2 of 2183)**: see o |
| 650013 | 9 | 26,570 | 68,099 | 1,830 | **P35 (1 of 12271), P39 (1 of 370)**: see p |
| 650015 | 72 | 25,183 | 55,810 | 1,890 | all held |
| 650401 | 9 | 14,237 | 26,607 | 371 | all held |
| 650402 | 3 | 6,695 | 10,403 | 1,454 | all held |
| 650601 | 31 | 6,182 | 26,180 | 773 | all held |
| 650602 | 16 | 5,644 | 8,129 | 835 | all held |

- n. A row was acknowledged 70 ms after its evaluation, and a replay found it before the next one, so one cause had two episodes. The alert fired without a break. Four seconds after its end, one receiver got the first episode's end too.
  No page was lost or repeated. Faults were on, so P141 allows it, and the witness asks for more here than P78 and P83 say. Neither Pail nor the check was changed.
- o. **Pail was at fault:** [routing-1](bugs/routing-1-an-end-that-spoke-for-another-alertmanager.md). Two alerts were paged, but the built-in alert left out their time. The same steps could lose a page. **da2fac69 still has this bug,** and 02bf9dc0 mends it.
  The first guess, that a write-off is lost whenever its node stops before the next pass, was only half of the cause. Seed 640040 aimed at it on the older build, and did not meet it.
- p. An `any` read of an hour's window waited 20 s for a block while the bucket was down, which is the limit [CHK-5](bugs/chk-5-any-read-of-an-uncached-block.md).
  And one write was refused for want of CPU with no fault on. Six runs then took about seven of the eight cores, and tests were compiled beside them.

### The planted lies

| Lie | What it does | What caught it |
|---|---|---|
| `wide` | sends a narrowed read with the whole tenant's credential | P374 to P377 |
| `immortal` | gives a credential an hour in place of 30 s | P378 |
| `past`, `future` | restores an earlier or a later backup than the record says | P367 and the ledgers; P369 |
| `unselected` | sets no selector's retention | P382, with P1 and P37 |
| `lossless`, `idle`, `unused` | drops no packets, or counts no blocks, sheets or copies | the demands for evidence |
| `unaudited` | only turns the verdict on deletions' events, so it shows little | P380 |
| `unseen`, `shared` | records spans that were not sent, or gives the tenant no Alertmanager of its own | P389; P388 |
| `half` | takes a row out of some answers | P390, with P10 |

Seed 640011 had the first nine at once. The findings that it printed for P1, P37, P47 to P49 and P160 were those of `unselected` and `past`. No lie was aimed at the values of a sheet or of a disk's copy, which have the checks of every read.

### What was checked, and how

The list has 381 promises.

| How | Promises |
|---|---|
| By a record, on da2fac69 or later (110) | P1 to P14, P18, P21, P23, P24, P28, P29, P34, P35, P37 to P39, P41, P43, P44, P46 to P51, P53 to P55, P58, P59, P61 to P63, P65 to P67, P69, P74 to P81, P83, P84, P86 to P90, P92, P93, P96 to P98, P100 to P102, P105, P114 to P121, P124, P133 to P139, P147, P160, P161, P176, P177, P194, P201, P342, P367 to P370, P374 to P378, P380, P382 to P384, P388 to P390 |
| By the same record, under another number (13) | P17, P19, P20, P26, P27, P36, P40, P42, P104, P109, P110, P186, P290 |
| Not by the witness, so at most by the project's own tests and checkers (253) | P15, P16, P22, P25, P30 to P33, P45, P52, P56, P57, P60, P64, P68, P70 to P73, P82, P85, P91, P94, P95, P99, P103, P106 to P108, P111 to P113, P122, P123, P125 to P132, P140 to P146, P148, P149, P162 to P175, P178 to P185, P187 to P193, P195 to P200, P202 to P235, P237 to P289, P291 to P298, P300, P302 to P304, P306 to P318, P320 to P341, P343 to P366, P371 to P373, P379, P381, P385 to P387, P391 |
| Not at all | P236's policy, P299, P301's routing, P305 and P319, since nothing has run on AWS, in a pod or with Grafana |

A record checks many of its promises only in part. It has nothing of P160's repairs, P368's refusals, P375's writes, P378's tails, P383's deletions, P384's memory or a change of P388's Alertmanagers, and of P380 only deletions.
Nobody traced each promise of the third row to a test. P182 has met only emulators, P237 and P244 only stand-ins, and P307 only Linux on amd64. P15, P185 and P365 are [measured apart](../docs/performance.md).

### Tests that were read a second time

| Test | Verdict |
|---|---|
| `activity`: usage covers two periods | **It had been deleted** in 9e638945, while P282 still promised it. It has been back since 0e2fde66, with the same demands. The other edits pass new arguments |
| `cluster`: scans | As strict. A helper takes a wider type, and two tests were added |
| The benchmark's bounds on metrics | As strict for the standard fleet. For 1,500 random queries, with up to 60% of the writes in doubt, all 24,490 bounds equal those from before 7cdcdee7, to 12 digits. That did not cover the remembered steps of large graphs. The mixed fleet is new, and allows any value near a pair's failover |
| The disk cache's warning of a missing copy | Nothing is looser. It is still a warning, and the counter still counts both cases. No test or alert matches either wording |
| `backup`: the two tests of restores-1 | Right for the new rule, **and narrower:** they demand that the old prefix is refused, and no longer that a store there survives. Their last comparison is of another bucket, and so shows nothing. With the refusal taken out, both fail, and so do four new ones. The manual states the rule and its limits |
| `lab/sim`: restores in place | Stricter. It demands the refusal, and then all that it did before |
| `lab/sim`: exports in two tests of deletions | As strict. Both sides are now compared by their rows, as the model's already were |
| The witness: P34 and P54 | Their times are not demanded while packets between the client and its node are dropped, which only the new fault does. That change, and the new checks, have had no second reader |
