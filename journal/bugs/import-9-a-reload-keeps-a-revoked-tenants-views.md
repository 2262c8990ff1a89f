# import-9: if a reload finds a secret revoked, the next tenant gets its views

Status: fixed

**Found by** a model that tested the fixes of the import, the client and the page. The next user had the last one's service in the title.

**Cause.** Only the loaded page knew that somebody had signed in.

**Fix.** The tab keeps that.

**Test.** In web/test: "signing out leaves nothing of the tenant".

**Cost.** None.
