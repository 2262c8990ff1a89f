# Duties go to nodes that are fit

## The problem

Flushers and standbys were chosen by id, readers and replicas by hash. A machine at a third of its speed answers every ping, so it kept its duties, and its whole zone waited for it.
With [catching up](catching-up.md) mended, `pail-lab bench --uneven` still gave a p99 of 570 to 670 ms, where even machines give 280.

## How a node is found to be slow

| Option | |
|---|---|
| The kernel's account of waiting threads, which the door already used | Kept for what it shows. It does not count time that a hypervisor or a quota takes |
| Each sender goes by a flusher's last latency | In a sketch it doubled a healthy zone's p99, since the store's luck is most of that latency |
| How late the node's own timers fire, against a fixed bar | In a sketch the ranking flapped once every core was full |
| **That lateness, against the median of the node's peers, judged by the leader** | Chosen |

In `--uneven` the 8 slow ingesters were 25 to 27 ms late, and the other 58 nodes 0.5 to 0.9. So the bar of 5 ms has room on both sides.
The leader judges because all must agree, and the roster is how they do. A node stays slow for at least 30 s, since one that has been relieved looks better than it is.

## What follows from it

A slow node is last as a flusher, a reader, a replica to scan and a standby, and a slow leader hands over as a draining one does. Its shards stay, since moving them costs most when CPU is short.

A slow ingester that is also starved refuses writes, unless it has none under way. A refusal is no gain for a client that knows one address, or that waits a second before it tries another, so such a client can always write one request at a time.

Refusing gains nothing while the slow nodes keep up: with [the crew](crew.md), `--uneven` gave 380 ms with it and 365 without. Forty nodes on one core refused writes that they could bear, so a node must also be 20 ms late.

A late node takes eight times its lateness off each put before it judges its link, and a starved one can only learn that its link is wider. Before, it took itself for a narrow link, and sent smaller segments without copies.

## Measured

These are single runs of `--uneven` for 30 or 40 s, still with turns, on twelve cores of a machine whose other twenty were full. No answer was wrong, and nothing was given up. The parts were not measured one by one.

| | Write then read, p99, ms |
|---|---|
| Before, on a quiet machine | 569 to 671 |
| Before, beside these runs | 578 |
| With this | 493 |
| and two slow query nodes | 505 |
| With no warm-up, and every query node killed after 20 s, for each 10 s | 1,167, 395, 5,109, 578 |
| Two slow query nodes too, and all slow nodes stopped 90% of the time, for 300 ms at a time | 4,102 |

## What is left

A slow query node does not send its clients elsewhere. In the last run a ninth of the reads came through one, and that is probably its p99.
Collectors try again after a 503, but a dashboard shows an error, so a late answer seemed the lesser harm.

## The rule in full, as of 8170ebf0

A machine at a third of its speed answers every ping. So each node also measures how late its own timers fire, and says so in its heartbeat.
The leader marks one that is far later than its peers as **slow** in the roster. A slow node keeps its shards, but is the last choice as a flusher, a reader, a replica to scan and a standby, and a slow leader hands over.
A slow ingester that is starved of CPU takes one write at a time and answers 503 to the rest, as long as most of its zone are fit. When all are short of CPU, none is slow.
