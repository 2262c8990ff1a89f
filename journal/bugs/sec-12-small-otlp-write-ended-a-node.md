# SEC-12: an OTLP write of 31 KB ended a node

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Two gzipped bodies each ended a node of 256 MiB: 16 million empty keys of an entity, and an array with 31 MB of control characters.

**Cause.** The size check counted only nested messages, and the translator spells an array as JSON, at up to six bytes for one.

**Fix.** An entity's keys are charged, and count towards the limit on messages, before the body is decoded. The name, unit, job and attributes of a point are measured without being spelled, and a point
with over 96 KiB of them, which no series may have, is rejected before the translator sees it. An exemplar's attributes and a help text are measured first too.

**Tests.** `TestDecodingOTLPAllocatesLittleMoreThanItPaysFor`, and on a real node `TestOTLPMetricsStayWithinTheMemory`.

**Cost.** None that was measured apart from [MET-7](met-7-otlp-could-not-be-stopped.md).
