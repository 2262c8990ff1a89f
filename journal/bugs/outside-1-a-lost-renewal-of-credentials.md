# outside-1: one unanswered renewal of credentials stops a node for good

Status: fixed

**Found by** a model that tested Pail against mocks of outside services.

**How it showed.** The token service took one request and never answered it. Writes were still refused after 706 s, and the node had not asked again.

**Cause.** The SDK runs one renewal at a time, without its caller's deadline, and its HTTP client had no timeout.

**Fix.** Each request to a source of credentials has 5 s: STS, SSO, a container's agent, and Google's token service. The SDK bounds instance metadata and `credential_process` by itself.
A source's errors also lose their status now. A 400 from STS, which is how it throttles, was taken for the store's final refusal.

**Test.** internal/store/bucket: `TestRequestsAreSignedByTheRoleWhateverItsSourceDidBefore`.

**Cost.** A source that always needs over 5 s cannot be used. A lost renewal still holds up a node's requests for those 5 s.
