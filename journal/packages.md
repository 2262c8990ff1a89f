# Dividing traces, rules and node into packages

## The problem

`traces` had 58 files and `rules` had 77, tests aside, and within each everything could see everything. `node` said that it had no logic of its own, and held 700 lines of HTTP's plumbing.
A small program listed which file uses which names. Another made the moves, and exported only what crossed a border. It also checked that each selector still chose the same field or method.

## What was chosen

| Was | Is |
|---|---|
| `traces`, 10,700 lines | `proto`, `span`, `chunk`, `block`, `tail`, `protocol`, `scan` and `query`. The decoder and the signal stay on top, in 480 lines |
| `node`'s connections, headers and HTTP/2 | `api/httpd`, which exports three names |
| `rules`, 16,100 lines | `rulefile`, `expression`, `template`, `storable`, `bundle`, `alertmanager` and `memory`, with 2,800 lines between them. The engine keeps 67 files and 14,500 lines, some of them new |

The messages of traces have a package of their own, because a query that spans tenants runs a scan at the node that was asked. With the messages in `query`, that would be a cycle.

The price is about 390 newly exported names in `traces`. A scan works on a block's columns, so `block` and `span` each export about a hundred. About 30 are exported only for the tests
that cross packages, which stay in `internal/traces` as those of metrics do.

## What could not be separated

For three further parts of `rules` I counted what would have to be exported. None stands alone.

| Part | Lines that could move | Names to export | Why |
|---|---|---|---|
| Groups, their schedules and the store of rule sets | 2,500 | 249 | A `Group` holds its node's progress and its links to other groups. A change of a rule set reads groups' records, and its warnings plan replays |
| Alerts and the outbox | 900 | 100 | The outbox notes its receipts in the group's state, under its own lock |
| The state and the record's encoding | 660 | 100 | Nearly every step of a pass has fields in it. Only the storing of its bytes moved, to `bundle` |

The first step toward those is to divide `Group` into its text, which never changes, and what a node knows of it. That is a redesign, and not a move.

`sched/conns.go` stays too. The calls between nodes use it from a layer below `api`, and it reads the scheduler's accounts.

## How it was checked

Each commit has the same test names as its parent. One run wrote 200 s of a small fleet's spans with the code before and after, and asked nine kinds of query.
Its chunks, flushed blocks, merged blocks, requests and replies had the same bytes. For `rules` there was no such comparison, only its tests and its oracle.

Decoding a span took 1,690 to 2,050 ns before and 1,690 to 2,230 ns after, by turns three times on a busy machine, with the same allocations. Packing and a TraceQL search were level too.
