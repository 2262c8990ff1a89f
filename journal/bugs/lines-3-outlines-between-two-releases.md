# lines-3: a search that is read in pages fails while nodes of two releases run

Status: fixed

**Found by** a model that tested the fixes of logs and traces.

**How it showed.** Beside a node of 872a33df, every search for 40 traces of 1,000 spans got 503.

**Cause.** The first fix of [clients-10](clients-10-a-span-in-another-order.md) changed the hash by which an outline names a span. One replica makes the outline, and another may be asked for its pages.

**Fix.** The hash that travels is the old one again. The new one only drops copies as an outline is made, and a page has just the spans that were asked for.

**Test.** `TestAnOutlineHasTheHashesThatFormat4sFirstReleaseGave` in internal/traces.

**Cost.** An outlined span is hashed twice, and takes 8 bytes more.
