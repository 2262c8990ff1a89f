# outside-2: with `?endpoint=`, a pod's identity token is posted to the bucket's server

Status: fixed

**Found by** a model that tested Pail against mocks of outside services.

**How it showed.** With a role by web identity and an endpoint in the bucket's URL, `AssumeRoleWithWebIdentity` and the token went to the bucket's server, even with `AWS_ENDPOINT_URL_STS` set.

**Cause.** The endpoint was set in the configuration that the clients of all services share.

**Fix.** It is set on the S3 client alone.

**Test.** internal/store/bucket: `TestRequestsAreSignedByTheRoleWhateverItsSourceDidBefore`.

**Cost.** Those whose S3 server is also their token service must now name it in `AWS_ENDPOINT_URL_STS`.
