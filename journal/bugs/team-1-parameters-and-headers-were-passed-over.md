# team-1, public-8: a header or a parameter that would narrow an answer is passed over

Status: fixed

**Found by** a model that ran a store for several teams, and one that rebuilt the public reports of similar databases.

**How it showed.** A team that its gateway confined with `X-Prom-Label-Policy` read the others' lines. `/tempo/api/search?service.name=shop&name=pay` returned every trace.

**Cause.** Each handler read the parameters and headers that it knew, and nothing looked at the others.

**Fix.** Each API lists the parameters that it takes, and refuses any other by name. The headers that would change an answer are refused too. See [the journal](../unknown-parameters.md).

**Tests.** `TestNoRoutePassesOverALabelPolicy` and `TestNoReadPassesOverAParameterOrAHeaderThatCouldChangeItsAnswer` in internal/node.

**Cost.** A client that sends a parameter of its own gets 400, which names it.
