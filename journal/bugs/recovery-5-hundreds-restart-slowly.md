# recovery-5: under load, 208 nodes on six cores take over a minute to serve after they all restart

Status: open

**Found by** the test of recovery under load.

**How it shows.** All nodes are killed and started again while the load goes on. The last serves 72 to 87 s after it was started. [The runs](../recovery-under-load.md) were on one machine.

**Cause.** Starting and the senders' retries fill the cores. Nearly every ingester then opens lanes of its own, over 400 in all, and the leader gets about a tenth of a core to survey them. It fenced the first dead lanes about 50 s after it was found.
In the simulator, where nodes share no cores, 7 of 60 ingesters open lanes. So the lack of CPU is the trigger. Probably a sender takes each ingester that is slow to shake hands for silent, and goes down the ranking until it comes to itself.

**Attempt.** A starved ingester no longer turned to flushing alone when three hand-overs were late. There were as many lanes, and service took 75 s, so that was undone.
To count a suspect as tried while the sender is starved was not tried.

**Test.** `PAIL_KNOWN_BUGS=fail go test -tags long -timeout 30m ./lab/check -run RestartOfAll -nodes 208 -scale 0.015`, on six cores.
