# guards-8: rules that the ruler API had accepted could not be listed by it

Status: fixed

**Found by** a model that tested the limits.

**How it showed.** With 7,000 alerts on a node of 512 MiB, the listing got 413.

**Cause.** It held the parsed trees of all namespaces at once.

**Fix.** It parses one at a time, and keeps only the text.

**Test.** `TestAListingHoldsOneNamespaceAtATime`.

**Cost.** None.
