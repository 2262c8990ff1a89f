# shippers-11: a reset at a pair's failover doubles or erases a rise

Status: partly fixed

**Found by** a model that tested senders and connectors. No release had it.

**How it showed.** Both servers saw a counter rise by 500 beside a reset, and the pair's `increase` was 1,000 or 0. Of 3,000 such histories, 11 were wrong.

**Cause.** A failover passed over the sample that said whether the rise came before the reset. The fix of [samples-9](samples-9-a-reset-after-a-failback.md) then guessed.

**Fix.** For a function that reads a counter, no sample is passed over at a failover if its server saw a reset there.

**What is left.** In 5 of those histories, only one server saw the reset, in its last or first scrape, and the counter was past its old value when the other scraped. 872a33df took the server that missed nothing in the query's range, which made graphs and instant queries differ.

**Why no fix is possible.** Server b has 100 and then 500. Between those scrapes, a comes back with 0, and has 500 next.

1. They scrape one target, which restarted and then counted 500. The increase is 500.
2. Each scrapes itself. b counted 400, partly while a was down, and a then counted 500. The increase is a's 500 and that part of b's.

The samples are the same.

**Test.** `TestAResetBetweenTheServersOfAFailoverNeitherDoublesNorErasesARise` and `TestABurstThatBothServersSawCountsOnceBesideAResetAndAFailover`. The rest is `TestBugAResetThatOnlyTheReturningServerSawAddsNothing`.

**Cost.** None.
