# BUC-6: under SSE-KMS, one stalled reply failed a large upload

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Completing an upload got `InvalidPart` after the reply to one part had stalled.

**Cause.** The driver kept the ETag of whichever attempt was answered last. Under SSE-KMS each attempt has its own, and the store keeps that of the last to be stored.

**Fix.** After `InvalidPart`, the driver takes the ETags from `ListParts` and completes again, for as long as they change. That also covers an attempt that lands late and is never answered.

**Test.** `TestAHedgedPartDoesNotFailAnEncryptedUpload` in internal/store/bucket. Nothing ran on S3 itself.

**Cost.** The policy needs `s3:ListMultipartUploadParts`. Without it such an upload fails as before, and its flush or merge is made again.
Other uploads never call `ListParts`, so an older policy or a server without it goes on working (`TestUploadsNeedNoListOfPartsUnlessOneIsRefused`).
