# TES-1: 200 ingesters that each flush alone collapse on two cores

Status: open

**How it shows.** `TestLargeCompactionHoldsWhile200IngestersFlushAlone` was written for two cores, and had been given the whole machine. It is back as it was, and marked as expected to fail.
With the fixes of COL-1 to COL-4 it failed on two cores after 251 s. Commits timed out, and 1,165 lanes had piled up.

**Cause, as far as it is known.** The 203 nodes keep both cores busy, and the stand-in for the store gets 2 to 6% of them. No one thing takes the time: an ordinary ingester used under 1% of a core,
on system calls, TLS handshakes, pings and its own turns. Once the leader is suspect, every node dials the standbys and a sample of the members, and a handshake that takes over 5 s is made again.
Each commit that times out ends two lanes and opens two more.

**Tried.**

- The fixes of COL-1 to COL-4. They were not enough.
- Waiting for writers that are slow, when they are many, instead of reading their lanes. The run collapsed as before and was stopped, so that was taken out again.
- The first sketch of those fixes on 6aee70d, which had once passed in 120 s. On the same two cores of a busy machine it lost fewer commits, but had not ended when it was stopped after about 160 s.

**Not tried.** A longer time for handshakes, fewer new connections while all peers are slow, and letting a writer fence the lanes that it ends. The test was not run on more cores.
