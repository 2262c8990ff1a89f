# clients-1: a log record's attribute is thrown away if a field has its name

Status: fixed

**Found by** a model that tested the clients.

**How it showed.** A line that was logged inside a span with the attribute `flags="O_RDONLY"` was acknowledged, and the attribute was stored under no name. The same went for `trace_id`, `span_id`, `event_name`, the severity, and the scope's name and version.

**Cause.** The decoder took a field and an attribute of one name for one name that was sent twice, and let the later count.

**Fix.** Whichever had the name keeps it, and the other gets the first free name of `flags_2`, `flags_3` and so on. That holds for the attributes of the record, the scope and the resource.
The added pair is no part of the write's id, so a retry across the upgrade counts once, [however long it is](lines-2-long-hidden-attributes.md). Of such a write's two copies [the fuller counts](logs-10-copies-that-differ.md).
Giving fields a spelling of their own would have been shorter, but changes ids, and the numbers of names that clashed already.

**Test.** `TestNoFieldHidesAnAttributeOfItsName` and `TestLongAttributesThatAFieldHidesCanBeRead` in internal/logs. `TestARequestThatAnOlderBuildStoredCountsOnceWhenItIsSentAgain` in cmd/pail guards the ids.

**Cost.** Records whose resource or scope has such a name take the slower way through the decoder. What earlier releases dropped does not come back.
