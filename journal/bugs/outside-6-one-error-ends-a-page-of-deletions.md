# outside-6, outside-3: on Google and Azure, one error ends a page of deletions

Status: fixed

**Found by** a model that tested Pail against mocks of outside services.

**How it showed.** With 1% of requests failing, `pail doctor` exited 1 and left hundreds of objects, and the sweeper removed about 15 a second. The doctor also failed where an object may change only once a second.

**Cause.** Keys were deleted singly but retried as a page, from its first key, and four times within a second.

**Fix.** Each key gets four attempts of its own, over 1.4 s.

**Test.** internal/store/bucket: `TestKeysThatAreDeletedSinglyAreRetriedSingly`.

**Cost.** A store that is down gets up to 512 requests for a page in place of 128, over 6 s.
