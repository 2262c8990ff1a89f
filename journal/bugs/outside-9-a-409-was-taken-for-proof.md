# outside-9, outside-10: a 409 was taken for an unfit store, or for an object

Status: fixed

**Found by** a model that read the bucket's code beside S3's documents. 9c8b5b76 has both.

**How it showed.** Six seconds of 409 ended `pail access add` with "this store is unfit for Pail". One 409 to the put that creates `rules/index` gave a store's first rule file 500, and the advice to repair.

**Cause.** A 409 and a 412 were one error. A 412 shows that the condition fails. A 409 shows only that another put was under way, which may have failed too.

**Fix.** A 409, and Google's 429 about one object, are `ErrBusy`, after which the client backs off and sends the put again. No caller sees it.
The probe's first race still counts it as a loss: with its rivals waiting for each other, a start on `hostile` took 16.9 puts and 615 ms, where it now takes 11.3 and 390 ms.

The same reading found four smaller faults, which are mended too:

- A 401 from Google left the cached token in use. The credentials are now looked up anew, and the request is sent again if the token had worked before.
- The read that follows a 304 of Google's without a generation, and the listing that follows an unclear 404, were not metered.
- All nodes knock at one key, and Google's 429 for it counted as no answer.
- A node with an EC2 machine's role exited if the metadata service failed at its start. It now goes on if that service has answered at all. One that is silent cannot be told from a machine that has none.

**Tests.** internal/store/bucket/busy_test.go, `TestATokenThatGoogleRefusesIsReplaced` and `TestANodeStartsWhileItsMachinesRoleCannotBeFetched`. The knock has none.

**Cost.** A put that loses a race by a 409 takes one backoff and one more request to learn that.
