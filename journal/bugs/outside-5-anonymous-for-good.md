# outside-5: a node that starts without its source of credentials stays anonymous

Status: fixed

**Found by** a model that tested Pail against mocks of outside services.

**How it showed.** The token service was down for a node's first 10 s. A minute later the node had sent 900 unsigned requests, and had not asked again.

**Cause.** Outside `amazonaws.com`, any error of the first search was taken to mean that there are no credentials.

**Fix.** Requests go unsigned only if nothing names a source. A source that is down is asked again by each request, and the node says that it cannot fetch its credentials. One that refuses ends the start with its reason.

**Test.** internal/store/bucket: `TestRequestsAreSignedByTheRoleWhateverItsSourceDidBefore`.

**Cost.** A broken profile now stops a node whose server would have taken unsigned requests.
