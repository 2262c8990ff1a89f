# LOG-9: of two attributes whose names were cleaned alike, one was dropped

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** `用户` and `订单` both became `__`, and `x.y` and `x_y` both `x_y`. The record was acknowledged whole, with one value.
Metadata `app`, beside a stream label `app`, took the name of the metadata `app_extracted`, and which value showed changed with a flush.

**Cause.** Cleaning made one name of two, and the later pair won. `Row.addMetadata` did the same with its suffix.

**Fix.** The decoders note how each name was sent (`speller`). When names that were sent differently meet, in a record, a scope and a resource or
across them, one keeps the name and the others get `_2`, `_3` and so on. The choice does not depend on their order. In a query, metadata that is named like a stream label
is placed after all the rest, shortest name first, under the first free name. That also mends rows that are already stored.

**Tests.** `TestAttributesWhoseNamesAreNotASCIIAreAllKept`, `TestNoAttributeHidesOneThatWasSentWithAnotherName` (random), `TestAFlushDoesNotChangeARowsLabels`,
`TestMetadataWhoseNamesAreCleanedAlikeIsAllKept`. `TestARowFollowsAChainOfClashesOnce` expected 299 of 300 values to be hidden, and now expects all.

**Cost.** Decoding hashes each name once or twice. The ids of writes with such names change, so a retry of one across the upgrade counts twice. Other ids are unchanged.
