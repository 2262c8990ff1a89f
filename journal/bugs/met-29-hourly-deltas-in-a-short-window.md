# MET-29: the rate of hourly deltas is too high in a window of minutes

Status: limit

**Found by** the author of the fix of [MET-28](met-28-a-lone-delta-whose-start-is-fixed.md), which caused it.

**How it shows.** `rate` over five minutes is twelve times the mean once an hour, and empty in between. The answer warns. Format 4 gave the mean there.

**Why no fix is possible.** One point says 100 since two hours ago. In one history its sender exports every two hours. In the other it exports every minute, and gives a counter's first delta the start of its process, as several SDKs do.
To undo that fix would give the second an `increase` of 4 over five minutes, and no window would mend that. The first has a way around, so the fix stays.
To look up only the point at the claimed start was reasoned, and not built: a sender that leaves out its empty hours has none there either.

**Test.** `TestHourlyDeltasHaveTheirTrueRateOrAWarning`.

**Cost.** None.
