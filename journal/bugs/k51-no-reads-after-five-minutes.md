# K51: with authentication on, `any` reads are refused after 5 minutes without the bucket

Status: limit

**Found by** a model that read the journal and the manual against the promises.

**How it shows.** After 5 minutes of an outage, a valid credential gets 503 for everything.

**Cause.** The node can no longer tell that the credential has not been revoked.

**Why no fix is possible.** P39 wants the read answered, and P172 says that such a node answers only 503. A node that has lost the bucket sees the same whether the bucket is down for all, or an operator who still reaches it has revoked that secret.
P172 stands, since the other choice would honour a leaked secret for as long as a node is cut off.

**Test.** internal/access: `TestBugAValidCredentialIsHonouredThroughALongOutage`.
