# LOG-12: a trace search with two tags of one key obeyed only the last

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** `tag=event:exception&tag=event:retry` also found a trace without `exception`.

**Cause.** The tags were a map by key.

**Fix.** `Filter.Want` keeps every value, from `tag`, from `tags`, and from a key that one JSON object has twice.

**Test.** `TestASearchMeetsBothTagsOfOneKey`.

**Cost.** A search may have 1,000 tags. A scan's request has a new field, which an older node ignores: during an upgrade it obeys only the first value.

**Tried against the fix.** 1,500 random searches by `tag` and `tags`, with values of one key on the resource, the span and its events, through flushes and merges, agreed with a plain model.
