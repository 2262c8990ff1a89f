# recovery-1: after both owners are lost, an idle node loads a shard one commit at a time

Status: fixed

**Found by** a model that tested recovery.

**How it showed.** Both query nodes were down for 70 s. Reads still failed 80 s after their return, while a node fetched about 9 commits a second on a third of a core.

**Cause.** The window of fetches shrinks for each that takes over twice the quickest plus 100 ms. A build that logged every fetch showed the quickest at under 1 ms from the first seconds on.
That was a commit without wanted rows, from a peer's memory. All real fetches took 118 to 134 ms on average, with one or two under way. The window fell from 14 MB to 1 MiB within 5 s, and stayed there, with over 200 fetches waiting.

**Fix.** A fetch that is late though the window was nearly shut, with few bytes and few fetches under way, has not queued behind this node's others. It raises what counts as the quickest, and no quicker fetch lowers that again while loading lasts.
That also covers a store that becomes slower meanwhile. Leaving out only the fetches without rows would have missed those whose rows a peer has kept.

**Test.** internal/shard: `TestFetchesThatNeedNoBucketDoNotKeepTheWindowShut`.

**Cost.** A stall while the window is nearly shut lets loading take more of a narrow link.
