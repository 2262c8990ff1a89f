# LOG-10: two kinds of retried log write counted twice

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A push of one row with a time and one without, sent twice without a key, gave four lines. An OTLP record whose attributes came in another order gave two.

**Cause.** Any row without a time made the write's id random. And the id hashed OTLP's attributes in the order in which they came.

**Fix.** One row with a time tells a write from others as well as a key does, so such a write gets a stamp. OTLP's attributes are sorted by name, as a Loki push's metadata was.

**Tests.** internal/logs/retries_test.go. `TestAWriteWithoutTimesIsAlwaysNew` had a row with a time in its write, and so demanded the bug. It now has none.

**Cost.** A write that mixes rows with and without times waits for one more put. The ids of OTLP writes with unsorted attributes changed, so one that is sent to the
build before this one, and again to this one, counts twice. Of two attributes that each state a level, the first by name now counts, and not the first sent.

**What got past the first fix.** Of 5,000 random records, 4 changed with the order of their attributes. Two names of a resource or a scope were one once cleaned and had one value,
and the one that came last decided whether a record's attribute of that name hid it. Now it is the one that would keep the name. The test is `TestTheOrderOfAttributesWhoseNamesClashMakesNoDifference`.
