# shippers-4: the union of two ratios of colliding senders is empty

Status: fixed

**Found by** a model that tested senders and connectors.

**How it showed.** One worker had errors, and the other timeouts. Each ratio to their requests had a series, and the `or` of the two had none.
A join with `target_info` tore the histograms of two scopes apart in the same way.

**Cause.** The fix of [samples-1](samples-1-a-collision-parts-other-partners.md) withdrew a sender's label if any selector found its instance without it.

**Fix.** Only the selectors count that an operator matches by such labels. A series does not count for that if senders collide in its labels in some selector of the query. It needs its own sender's label to find its partner.

**Test.** `TestRatiosOfDifferentSendersAreBothInTheirUnion` and `TestTheBucketsOfAScopeStayTogether`.

**Cost.** None.
