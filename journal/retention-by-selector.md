# Retention by selector

A tenant keeps its rows for 30 days, audit lines for a year, and debug lines for a week. All three lie in one block.

## The design

The planner already had blocks whose rows expire at different times, because tenants share blocks. A selector's rule is one more length of retention, with the tenants that may have it.
So a block goes unread once it has passed the longest, and is rewritten once for each shorter one. Only that rewrite looks at labels, through `signal.Thinner`. A signal without it, and every other merge, goes by the tenant's longest rule.

The rules are a field of the checkpoint's retention. So its version, its marks, the witness, the clocks, late arrival, backups and repairs apply to them as they are. Each user of a tenant's retention had to choose a side:

| Goes by | Who |
|---|---|
| the tenant's shortest rule | the cache of metrics, a live tail's cursor, and the replays of alerting rules. None may take an expired row for one that never was |
| the longest | a block that is dropped unread, and the stamps of lines without a time |
| each series' or stream's own | the rewrite, and the preview |
| the tenant's plain retention | metadata, and the states of alerts, whose labels a selector could otherwise match |

A salvage that has two retentions keeps each row for as long as either would. A rule that only one of them has is raised to the other's plain retention, since its rows had that there.
A property test holds all of this against the retention of each row, for random rules.

The preview reads only labels and indexes, and counts the rows that are stored together with one that would go. On 186 MiB in 11 blocks it took 0.5 and 0.8 s.
It gave 247,579 lines, where 227,356 went from the span that was then counted, which ended a minute earlier. In that run a node was killed while the blocks were rewritten and the demo's fleet wrote, and every other namespace kept its exact count.

## A check by someone else

Two nodes took 48 pods' lines and series in two tenants for 15 minutes, under five selectors from a minute to 400 days, two of them by pod. Both nodes were killed twice, and one was paused.
Every 25 s each pod's rows were counted in steps of 10 s, and none was missing before its time. A seeded test now does the same through merges of random sizes, with full row groups.

Audit lines beside debug lines did not work with OTLP as an SDK sends it. Its severity and attributes are metadata, so the manual's own rules were accepted and matched nothing.
The manual now has two processors of the Collector that make them labels. With Collector 0.165 the debug lines then went, and an audit line at that level stayed.
Pail could promote a record's fields itself. That was not built, since the labels are part of what identifies a write, and the decoder takes them once for each resource.

## What lost

None of these was built.

| Option | Why not |
|---|---|
| A standing deletion whose end moves with the clock | It would mask every query of the tenant for good, which costs a hundredfold for counts, and reject late rows. It cannot lengthen, and has none of the guards for clocks |
| Line filters and metadata, such as `detected_level` | They cut groups of lines. A cut group and its whole retry count alike only while a deletion masks the whole one. `detected_level!="error"` would match every stream and take the errors too, so that label is refused |
| Spans | A trace would lose the spans of one service before the others |
| Skip the blocks outside a selector's keys | It would save rewrites. But releases before format 3 gave some rows other keys, and a block that is skipped by a long rule is lost |
| Separate blocks for each rule, from the flush on | It would save the rewrite, but multiply small blocks, and a rule that is set later would need the rewrite all the same |
