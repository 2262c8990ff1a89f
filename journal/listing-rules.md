# Listing 90,000 rules

`/api/v1/rules` took 9.4 s at 30,000 rules in 3,000 groups, and gave no answer in 30 s at 90,000. So nobody could see a rule's health at the fleet's size.

## The cause

The guess was that one search of the logs for each group is too many. It is not their number alone: while the states were still in tails, 3,000 searches took 0.6 s.
A profile showed most of the searches' CPU in zstd. Once a state line is in a block, a search for it unpacks all the lines that are stored beside it. So the cost grew with the square of the groups.

## Options

Each figure is from `pail-lab bench --scale 0.005 --signals metrics --ingesters 1 --queriers 2 --profile s3 --warmup 70s --seconds 120 --rules-per-minute N`, on three cores of a machine whose load was 80 to 200.
At 90,000 rules the evaluations alone fill nine tenths of those cores, and the reply has 39 MB. The benchmark's time includes decoding that. The other time is curl's, under the load, from a node that had been asked before or not.

| Design | 30,000 | 90,000 | curl, 90,000 | CPU of a list at 90,000: unpacking, decoding, writing |
|---|---|---|---|---|
| A search for each group | 9.4 s | no answer | | |
| A tenant's states in 64 services, and a search for each | | 7.0 s | 5.5 to 6.0 s | about 1.8, 1.2 and 0.5 s |
| 16 services, json-iterator, no decoding of a line that is known, and a reply written field by field | 0.7 s | 4.5 and 5.1 s | 3.6 to 3.8 s | about 0.9, 0.3 and 0.3 s |
| **The same, with a first search of one interval and not two** | | **3.5 s** | | |
| That, but one search of the whole tenant first | | 6.6 s | 3.7 to 4.3 s | about 0.6, 0.2 and 0.3 s |

The last saved some CPU, but no time that could be measured. It also asks every shard of logs, and needs the whole answer in one query's memory. So it was undone.
One service for each tenant would unpack least. But a node that takes groups over looks each up alone, and would then pass over all of the tenant's streams each time.

On twelve cores of a quiet machine, by turns, with `--seconds 60` and 90,000 rules, the list took **1.25, 1.20 and 1.04 s**. At 9c8b5b76 it took 6.8, 5.3 and 5.2 s there.

## What is left

**The aim of 2 s at 90,000 rules is met only with cores to spare.** `group_limit` and the filters make a page cheap.
The next step would be to ask the nodes that evaluate the groups, which have the states in memory. That needs a new call, and a rule for when a node's memory counts as committed.

## Why the states of old formats are not migrated

Format 5 moved the states under their tenant's name, for this and for [expiry-1](bugs/expiry-1-rows-outlive-a-short-retention.md). The old ones are log lines, in blocks and in segments that nobody has flushed, and those of format 1 need PromQL to tell whose they are.
Only a node that serves can read that, and the migration runs before any does. So `rules/upgrade.go` reads them for as long as a group has no line of format 5, which is until its first evaluation. A kill during the migration cannot harm them, since it does not touch them.
Real nodes of five builds, of formats 1 to 4, were killed with a firing alert, a pending one and one in LogQL. The new node showed and sent all with the same times, and ended none.
