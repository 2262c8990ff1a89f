# WRI-10: a keyed log write without timestamps counted twice after an hour, or across a jump of the bucket's clock

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** The line was read twice if its retry came 62 minutes later, or at once across a jump of 62 minutes. Collectors retry for ever.

**Cause.** The copies agreed on a time through stamps that were named by the bucket's hour, and swept one to two hours later.

**Fix.** A stamp is named by the write alone, put if absent, and never changed. It is swept two hours after the store's longest retention has passed.
The stamper's clock, its periods and its second put are gone. A tenant may also hold only its share of the writes that wait for a stamp, where one could take it all.

**Tests.** lab/sim `TestAKeyedRetryWithoutTimestampsCountsOnce`, and internal/store/stamp. Three older tests demanded the hour, and now demand the retention:
`TestACopyIsARetryForAsLongAsItsRowsAreKept`, `TestHazard27CopiesThatRaceAgree` and `TestAStampIsSweptOnceItsRowsHaveExpired`, which was the end of another.

**Two promises disagreed.** P4 and P19 say that a retry counts once for as long as the rows are kept. P23 said that the same key and content are a new write after an hour.
Both cannot hold. The brief's wins, and P113 takes the place of P23's hour: a sender that used one key for equal writes hours apart must now use a new key for each.

**Cost.** One small object for each such write, for the whole retention, and one put where there were two. The format changed: a retry whose first copy went to the build before this one counts twice.

The sweeper can no longer stop at the first live stamp, so each pass lists up to 100 pages of them.
