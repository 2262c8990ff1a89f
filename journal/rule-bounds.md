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
