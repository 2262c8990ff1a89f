# RUL-25: the Go client reported a write as durable that no node had seen

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A proxy redirected a write to its sign-in page, and `WriteLogs` returned nil.

**Cause.** `Client.do` took any 2xx for a success, also that of the GET which follows a redirect.

**Fix.** A write succeeds only with an `X-Commit-Token`. A node sends one with every strict write, even an empty one.

**Tests.** `TestAWriteWithoutATokenIsNotDurable`, `TestNoStatusMakesUpForAToken`. The made-up nodes of `TestRetriesMoveOnAndHonourRetryAfter` and `TestPartialSuccessIsAnError` now send a token, as real ones do.

**Cost.** Behind a proxy that drops the header, every write now returns an error.
