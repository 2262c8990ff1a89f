# COL-1: retries kept a slow store overloaded for good

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** 640 callers of a store that serves 400 requests a second ended 3,009 puts of a possible 48,000. Forty real nodes on three cores took no write in the minute after a cut of their links.

**Cause.** A call that had no reply for 0.8 s was sent again every 0.8 s, outside any budget. Once the store was that far behind, every call multiplied. Nothing bounded the number of calls either.

**Fix.** `window` in internal/store/bucket, one for each kind of call.

- A call that hangs is sent again when a *later* one has been answered promptly, which shows that it is lost and not queued. Otherwise one call in 0.8 s probes.
- The calls under way are bounded. The bound falls with how late calls were in spite of their hedges, and when they are told to slow down. It grows by one with each prompt answer, and by a quarter with each late one.
- A place goes to a call that has half of its time left. Served in order, each would get its place just as it gave up.
- While the window is short, there are no hedges and no copies.

**Tests.** internal/store/bucket/window_test.go. The three cases above now end 47,000, 41,000 and 41,000 calls. Callers that come at twice the store's rate and give up after 5 s get 20,000 of a possible 24,000.
On a store that stalls 1% of requests, bursts of 64 reads have a 99.9th percentile of 124 ms, and single puts one of 266 ms with 8% more requests. Calls that are stuck on their keys do not shut out the rest.

**Cost.** A store that takes 4 s for every request, whatever its load, gets only 64 calls of each kind at once from a node, and one that takes 7 s gets 4. An overloaded store stays a few seconds behind. After an outage, the first few calls have no hedge.

**What broke the first fix.** Its window halved for each eighth of the calls that took over 0.8 s, by however little. A store that takes 1 to 2 s at any load got 4 calls at once,
and the twelve puts a second of one ingester waited for up to 3 minutes. With a store of 0.5 to 1 s, a burst of 64 reads took 4 s. Now neither waits in the node, also at 2 to 4 s (slow_test.go).
In a simulated cluster whose store takes a second longer, 456 of 480 writes were made and read, in 7.9 s on average. Now all are, in 5.2 s, and at 6aee70d they took 5.8 s (`TestAClusterServesFromAStoreThatIsAlwaysSlow`).
Keys that hang for ever held up no other call before or after.

**Tries that failed.**

- A window that grows by a whole place with a late answer too. It flooded an overloaded store again and again, and 13,000 of 24,000 calls ended.
- A window that closes with each overdue call. A single slow deletion would close it, and the next burst on a healthy store would have no hedges.
- Sending again after any prompt reply. A third of the store's work was then wasted.
- A window that opened as fast as the share of late calls fell. It flooded the store each time, and 7,000 of 24,000 calls ended.

**On real nodes.** The script of forty nodes on three cores passed twice with COL-1 to COL-4 fixed: all 34 ingesters took a write as soon as the last cut had ended.
