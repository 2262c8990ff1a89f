# Bounding rule files and their results

A tester who had not written the code sent valid rule files to a node with `--memory 1GiB`.

| File | Before | After |
|---|---|---|
| 1 MB: a group label of 200 KB and 30,000 rules | passed 3 GiB in 50 s | 400 within a second, peak 137 MiB |
| 600 KB: one costly expression, aliased by 20,000 rules | no reply in 60 s | 400 within a second, peak 126 MiB |
| 300 recording rules over 20,000 series, each adding 1,000 bytes | 1,627 MiB after 50 s and growing | rules past the limit fail, peak 252 MiB |

## Files

The limits counted text, and three things let a little text stand for much: aliases, a group's labels, and regular
expressions. One count now covers all three, and each is added before it is made. It counts growth and not the whole size,
so that a file which spells everything out meets no new limit. The tester proposed one query's allowance of regular
expressions for a whole file, but 200,000 instructions are only about 10,000 ordinary rules. A file has four times that.

Two relatives came from reading. The YAML decoder compares every key of a mapping with every other, and makes an error for
each pair that is equal, so wide mappings and repeated keys are refused before it sees them. And each rule was tried
against every metric that its group writes. A selector that spells out a name now looks it up. Any other is taken to read
what the group writes once that is over 256 metrics, which costs an early commit and never an answer.

## Results

Only the last of these options was built.

- A limit for each group, as alerts had, is passed by dividing the rules among groups. That was true of alerts too.
- Charging what a pass allocates would let the first pass fill the budget with series that it keeps for staleness
  markers, and leave no room for the second. Rules that worked would also fail by chance, when passes overlap.
- A rule holds room for its latest result, in a budget of the whole node. Only growth can be refused, so a rule that
  works goes on working. Alerts have their own budget, so that recording rules cannot silence them.

What a pass holds only while it runs is bounded for each group and not charged to the node: 8 MiB of earlier evaluations'
writes and 32 MiB of answers read ahead while it catches up, and 4 MiB of alerts while they are expanded.

## Many groups

One tenant's 20,000 groups of a second stopped another tenant's only rule: it was 35 s late and not moving. All states are read as one
tenant's, and the 1,024 queries that a tenant may have at once were taken. A tenant now has 128 passes under way on a node at most, and
the other's rule stayed within 1.3 s. Many such tenants no longer stall the others either: beside 12 with 2,000 groups of a second each, on one node
of 1 GiB and three cores at 6aee70d, another tenant's rule was at most 1.24 s old in 12 looks over 2 minutes.

## Every limit on rules, as of 8170ebf0

- A file sent over HTTP may have 4 MiB, and a node with little memory refuses one with very many entries.
  A tenant may have 100,000 rules in 64 MiB, and can always delete a file. A file in which one template has over 3,276 actions is refused.
- A file may grow by 16 MiB when it is expanded, and that counts towards the tenant's 64 MiB. A YAML alias counts as what it names,
  a group's labels count once for each of its rules, and a regular expression counts 20 bytes for each instruction that it compiles to.
  A YAML mapping may have 1,000 keys, and a document 32 levels. In a file that is not in Prometheus's own format, aliases may add 1 MiB.
- On each node, parsed rule files may take three sixteenths of its `--memory`, and so may the groups that it evaluates. A tenant may hold no more of either than it leaves free.
  For each GiB, one alone gets about 100,000 short rules, and 10,000 groups on each query node. A file that does not fit, or has over 500,000 lines and entries for each GiB, shows on that node
  as one failing rule. A group that does not fit is left to the other query nodes, and shows as late if none has room.
- The latest results of a node's recording rules may take a sixteenth of its `--memory`, counting each series as its labels and 64 bytes.
  Its active alerts may take a sixty-fourth, and at least 16 MiB. A tenant may hold no more of either than it leaves free, so one alone gets
  half: about 130,000 recorded series of 200 bytes for each GiB. A rule whose result would grow past that fails, and the others go on.
  Every tenant may hold 64 KiB of alerts, whatever the others hold.
- A group's active alerts may have 4 MiB of labels and annotations, as JSON. If one rule's have more, every value of over 256 bytes in its result is cut
  as described below. A rule whose alerts would still grow past that fails.
- Resolutions that no Alertmanager has taken may have 16 MiB in a group. On a node they may have half as much as active alerts, shared among tenants in the same way.
  A rule that would add to them then owes its evaluations until there is room.
- A series may have 128 labels in 32 KiB. If a rule's result has more, its longest values are cut to 100 bytes, labels are dropped
  if that is not enough, and the label `pail_cut` keeps it apart from the others.
- A template may have 16 KiB, and read or make about 2 MiB for each series. One that passes that
  gives an error as its text, and the alert still fires. Once a group's templates have used 256 MiB
  in one evaluation, its rules fail.
- If a node sends a stale alert once the repeats of its end are over, and dies before it has caught
  up, the alert ends by expiring. A group repeats only its latest 256 KiB of ends.
- Evaluations that are over 6 hours late get 5 minutes, the oldest first. The rest of those are left out, and counted as missed.
- A query that is refused while the store works holds up its group for 30 s, and a wait for another group for 25 s. Then the rule
  fails and owes its evaluations, and the others go on. Until it has made them, it writes nothing to `ALERTS`.
- If an evaluation has needed a damaged object for 15 minutes, and the present does not need it, the evaluation is left out and counted as missed.
- A group's earlier texts are kept for at least a day: the latest 32 of each group, in 8 MiB for a tenant, and on a node only in the room that the present files leave.
  An evaluation whose text is not kept is made with the oldest that is, and counted as missed.
- If the query of an earlier text keeps failing, its evaluations are left out and counted as missed: after 5 minutes if the rule that replaced it works, and otherwise after an hour.
  A deleted group gets 30 s of work for the evaluations that it had not yet made, and the rest are counted as missed. Waiting for memory can use up all but 3 s of that. If the store has stalled meanwhile it gets 30 s more, up to three times, and for as long as its commits fail. Up to an hour in which its scans wait for the store does not count. Its alerts are resolved after those.
- A group that is behind reads up to 10 minutes of evaluations with one query for each rule. It needs a query for each
  evaluation if any rule is in LogQL, reads what the group writes, or uses `topk`, `bottomk`, `limitk`, `info`, `start()`,
  `end()`, `step()` or `range()`. Such a group catches up only while an evaluation takes less than its interval.
  Once it has lost 5 minutes by being slower than that, it leaves out enough evaluations to keep up. They are counted as missed.
- A tenant's rules have a [share of the cores and memory](../spec/design.md#sharing-cores-and-memory) apart from its clients'. Each group that is being evaluated counts as 2 MiB of the tenant's
  memory, so a node evaluates up to about 170 of its groups at once for each GiB, and the rest wait in order.
  A group whose answers, new alerts and writes take more counts as that much. If there is no room for them, it gives all back, waits for room, and makes the evaluation then.
- A rule does not wait for what only its templates' queries read in other groups. A tenant's rules may form 200,000 pairs of a reader
  and a writer. Past that some do not wait for each other, and the log says so. Each pair counts as 64 bytes of its parsed files, and if they do not fit, the files with the most fail.
- Rules go by the clock of the node that evaluates them, but never more than 3 s ahead of the bucket's. A node whose clock is behind evaluates late.
- While over 2,400 of a tenant's deleted groups for each GiB of a node's `--memory`, or 5,000, have yet to make their last evaluation there, that node refuses a file with a new group (429).
  A node that starts counts all those of the last day, until it has read their states.
  That is with one Alertmanager, and each further one lowers it a little. Groups can still be edited and deleted.
- A deleted group's alerts are resolved by the next node that runs, however late.
- What rules write is not charged to the tenant's limits. But while a tenant writes faster than its rows can be compacted, its recording rules owe their evaluations.
- State lines, with their alerts' labels, are kept for the store's retention, not the tenant's. A deleted group's record is deleted a day after its last alert has ended.
