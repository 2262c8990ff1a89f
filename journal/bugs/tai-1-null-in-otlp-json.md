# TAI-1: a `null` in OTLP JSON got its whole batch refused, or became a zero

Status: fixed

**Found by** whom was not recorded.

**How it showed.** `"traceId": null` or `"doubleValue": null` got 400, which no sender retries. Protobuf's JSON says that a null field is an absent one, and many serializers write them.

**Cause.** pdata's decoder refuses null for some fields. For others it sets the field, so `"sum": null` after a gauge replaced the gauge.

**Fix.** `blankNulls` overwrites each null member with spaces before pdata reads the body.

**Test.** `TestANullFieldIsAnAbsentOne`.

**Cost.** A body that has the text `null` is copied and read once more.
