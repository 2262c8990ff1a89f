# LOG-8: a Loki push with misspelt keys got 204, and nothing was stored

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** `"Streams"`, `"value"` for `"values"`, or a stream outside `"streams"` got 204 and a token.

**Cause.** `eachElement` passed over every key that it did not know.

**Fix.** It reports a key that may hold the lines: one that differs from the right key only in case, or any key with a value where the right one has no elements.
In the body that gets 400. In a stream it rejects that stream, with 400, and the rest is stored. Unknown keys beside the lines are still passed over.
OTLP in JSON had the same fault: a body of unknown keys only, such as metrics sent to `/v1/logs`, now gets 400.

Lines under the old format's `"entries"` were still passed over if the stream had `"values"` too. That now gets 400 as well, in any case of letters.
Pushes shaped like those of Promtail and Alloy (snappy protobuf with a hash, a format and metadata), gzip, empty bodies and extra keys were tried on a real node, and are taken.

**Tests.** `TestAnAcknowledgedPushIsStored`, `TestAPushSaysWhenLinesMayBeUnderAnUnknownKey`, `TestJSONOfUnknownKeysAloneIsRefused`.

**Cost.** None. Unknown keys deeper inside OTLP are ignored, as that protocol demands.
