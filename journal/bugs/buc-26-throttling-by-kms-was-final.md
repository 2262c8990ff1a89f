# BUC-26: throttling by KMS was taken for a final refusal

Status: fixed

**Found by** a model that read the code that calls the bucket.

**How it showed.** A stand-in for S3 that answered 400 with `ThrottlingException` had its call failed and not tried again. A starting node would have ended with "the store does not understand Pail's requests".
KMS throttles in that way. S3 has also been reported to pass it on as 503, which Pail always retried. It has not been seen on the real service.

**Cause.** Nearly every 400 was final.

**Fix.** The codes that the AWS SDK takes for throttling slow the client down whatever their status, also after `KMS.`. Other refusals by KMS name the key as the problem.

**Test.** internal/store/bucket: three more cases in the table of S3's replies.

**Cost.** None.
