# LOG-13: a deeply nested attribute made its trace 500 as OTLP JSON

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Maps 33 deep were accepted, and `/api/v3/traces` then said "exceeded max recursion depth".

**Cause.** The reply went through pdata's decoder of protobuf, whose limit is lower than Pail's.

**Fix.** The JSON is written straight from the protobuf, by a table of OTLP's fields.

**Tests.** `TestATraceWithANestedAttributeIsReadBackAsOTLP`. `TestOTLPsJSONIsWhatTheCollectorWrites` compares random spans with pdata's encoder.

**Cost.** A field that Pail learns to keep must be added to that table.

**Tried against the fix.** Maps, arrays and both in turn, 1 to 79 deep, on resources, scopes, spans, events and links, before and after a flush. All 960 that were accepted were read back as pdata writes them.
