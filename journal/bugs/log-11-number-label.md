# LOG-11: one label that was a number cost a Loki push all its streams

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** With `"port": 8080` in one stream, the push got 400 and its good streams were not stored.

**Cause.** `jsonStream` returned the error of `jsonPairs`.

**Fix.** It rejects only that stream's lines, as the decoder of protobuf does.

**Tests.** `TestOneMalformedLabelDoesNotCostItsPush`, `TestAPushSaysWhenLinesMayBeUnderAnUnknownKey`.

**Cost.** None.

**Tried against the fix.** 3,000 random pushes with nine kinds of bad labels and three of bad metadata, with the keys in either order. The good lines were stored, no label passed to a neighbour, and the reply was 400 exactly when something was left out.
