# The hour is cached on demand

## The problem

Both replicas of a shard cached 70 minutes of every series, at about 490 bytes each. That was 18 of the 20 GB of a tenth of the fleet, though its queries select only 29% of the series.
A new replica loaded all of it before it served, which was over half of the CPU of a recovery.

## What was built

`metrics/tail/asked.go` has the rules, and the orders that keep a scan exact.

1. A name keeps six minutes until a scan asks for it. It then keeps the hour, until nobody has asked for a day.
2. A new replica loads six minutes, the ranges that most scans wait for first. The hour of the asked names comes afterwards, at the rank of long reads.
3. Replicas ask each other for their names before they serve, and after each flush. A replica that starts beside one that serves loads those first.
4. Every series keeps the time of its last dropped sample. A listing that ends in the last six minutes needs no more than that.
