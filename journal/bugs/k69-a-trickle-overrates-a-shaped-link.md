# K69: after a trickle of small puts, a link that allows bursts is overrated

Status: open

**Found by** a model that read the journal against the promises. Another showed it, in virtual time only.

**How it shows.** Four ingesters have links of 2 MB a second, which let a put of under 64 KiB through at once, as a bucket of tokens does. After two minutes of small writes they get 5 MB a second in all.
Of the next 3,000 writes, 917 to 1,408 were refused, in ten runs. All are taken again after about 30 s. With no trickle, or on links without bursts, none is refused.
On links of 8 MB a second up to 174 of 6,000 were. Forty ingesters that shared one link of 2 MB a second used a quarter of it or less for 30 s.

**Cause.** A node rates its link by the best quarter of its last 16 puts of 32 KiB or more, and so at up to 80 MB a second. Segments and the crew are sized by that, and it takes 12 slow puts to change.

**Attempt.** A put eight times as large as any of the 16 made the node forget them. Then 3 to 1,068 were refused. With that, segments were also kept to 1 MiB until a put of 256 KiB had been measured, and 897 to 1,529 were. Neither was kept.
To take the link for wholly unknown until then was not tried: a quiet node would stop hedging its puts.

**The other half of the row breaks no promise.** A family's table is rebuilt under its service's lock. While one family grew to 1.3 million series on a real node with two cores, the service's other writes and strong reads were all answered, the longest read in 0.17 s.

**Test.** internal/ingest: `TestBugAZoneTakesWhatItsLinksCarryAfterATrickleOfSmallWrites`.
