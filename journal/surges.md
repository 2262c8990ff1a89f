# Writes after a cold start and a lost third

## The problem

On the whole fleet, the acknowledgement's p99 was 3.4 s for the first 20 s of a load. After a lost third it rose to 8 s, writes were given up, and ingesters that were short of CPU sent 2.6 million on to others.
A later run of one zone, with 66 ingesters and 87 MB a second, had counters for each step, and showed two ways in which a shortage made itself worse.

## Rows were sent only to be declined

In that run's first 5 s the ingesters sent each other 195 MB a second, and 14,100 hand-overs were declined. The flushers' own steps were quick, so the writes waited at their senders.

A flusher declines rows only once it has received them. When it had room again, it told all the senders at once. Each then sent batch after batch of 512 KiB until one was declined, which is 33 MB or more for a few of room.
That took the core with which the flusher uploads. Its link then seemed narrower, it accepted less, and the backlog grew.

`surge`, in the tests of `ingest`, has that zone in virtual time. Each member has one core for its calls and puts, of which a flusher needs two thirds. The first three members then fall silent.

| | Times that a byte is handed over | p99, s |
|---|---|---|
| Before | 8.7, 6.3, 10.5, 9.7 | 8.2, 5.6, 8.6, 8.1 |
| A sender that has filled a batch waits for the flusher's word | 5.8, 5.6 | 5.2, 5.7 |
| Waiting senders are let go one at a time, at the pace of the bytes that they name | 3.8, 3.6 | 3.3, 3.2 |
| Both | 2.3, 2.0 | 2.7, 2.1 |
| **Both, but simply 2 ms apart,** six runs | 1.5 to 1.7 | 1.6 to 1.9 |

With cores a fifth slower, writes timed out before, and now have a p99 of 2.1 to 3.9 s. With cores half as fast again it was 1.7 s and is 1.4, most of which is finding the silent out.
The bytes that a sender names are too few by the time that its turn comes, which is why the fixed gap does better. It also needs no new message.
My first model charged a flusher only for receiving, and hardly showed the collapse. It takes puts and calls that compete for one core.

Not built: accepting whatever has arrived, which would queue seconds of rows behind a narrow link; and exact credits, which need a way to give back those that go unused.

## A slow ingester refused writes that it could take

With no fault, machines that lost 40% of their time to their hosts refused 28,000 writes as "short of CPU". Hardly any write had waited to be admitted there, so they were keeping up.
Such a node took one write at a time and sent all the rest on. Up to half of a zone may do that, which doubles the load of the others just when CPU is short.

A change (23f623ba) had it refuse a write only while others of that tenant waited at its door, or its timers were over 100 ms late. In the simulation, a starved ingester that keeps up then refused none of 40 writes a second, from 79%.

**That was undone.** [On the whole fleet](where-the-time-goes.md#with-sheets-and-each-loss-in-turn), two such machines then answered their writes with a p99 of 1.2 and 1.5 s, where the rest of their zones had 470 ms.
A refusal had cost those clients a few milliseconds. And when a zone really was short, its starved machine carried only a fifteenth of the writes all the same.

## On real processes

Twelve ingesters shared one core at scale 0.018, which took about 70% of it. The load started at once. After 20 s a third were killed, and half as much load was added. These are the acknowledgement's p99s for each 10 s, in ms, by turns.

| 3012ee29 | With both changes |
|---|---|
| 3,072, 369, 1,520, 369 | 3,343, 505, 3,310, 356 |
| 1,622, 307, 2,981, 330 | 2,632, 310, 1,161, 648 |
| 2,780, 531, 1,638, 363 | The stand-in did not start |

Both recover within 10 s and give nothing up, and **neither is better.** Twelve senders with 5 MB a second make no crowd, so the first change rests on virtual time and the fleet's counters.
Earlier runs of this kind took 20 s or collapsed, but other work had up to half of their cores.

The whole fleet, run again before these changes, had no trouble with writes but for its first 5 s. So the two may explain the first run, and that is not shown. Its query nodes had collapsed by then, and they slow writes too.

## What is left

- When query nodes lag for a moment, the door holds writes for some seconds longer. With their core crowded for 5 s, writes had a p99 of 2.6 s, and nearly all of that wait came afterwards.
- Writes whose flusher is suspect and silent for 300 ms are sent again with no budget. A flusher that is only short of CPU can look like that, and up to half of the writes went twice in the worst 5 s.
- A new store has one flusher in each zone until the leader has heard of the load, which takes a second or two.
- Without any door, the same twelve ingesters collapsed, in one run on crowded cores. So it stays.
