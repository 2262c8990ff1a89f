# shippers-11: a reset at a pair's failover doubles or erases a rise

Status: fixed

**Found by** a model that tested senders and connectors. No release had it.

**How it showed.** Both servers saw a counter rise by 500 beside a reset, and the pair's `increase` was 1,000 or 0. Of 3,000 such histories, 11 were wrong.

**Cause.** A failover passed over the sample that said whether the rise came before the reset. The fix of [samples-9](samples-9-a-reset-after-a-failback.md) then guessed.

**Fix.** For a function that reads a counter, no sample is passed over at a failover if its server saw a reset there.

In 5 of those histories only one server saw the reset, in its last or first scrape, and the counter was past its old value when the other scraped. The failover now moves by a scrape there, so the other server is followed through that time.
That needs no guess about whether the two counters are one.

**Test.** `TestAResetBetweenTheServersOfAFailoverNeitherDoublesNorErasesARise`, `TestABurstThatBothServersSawCountsOnceBesideAResetAndAFailover`,
`TestAResetThatOnlyTheReturningServerSawAddsNothing` and `TestAResetThatOnlyOneServerSawChangesARiseByNoMoreThanThat`.

**Cost.** `resets` does not count such a reset.
