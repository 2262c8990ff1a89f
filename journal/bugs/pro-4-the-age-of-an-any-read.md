# PRO-4: an `any` read said that it was under a second old, and lacked older writes

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** An answer lacked a write of an hour ago and said "in the last 0s". A second warning said that a shard was further behind, but gave no age.

**Cause.** `Reader.Read` fell back to what a lagging shard had, and kept the age of the proof that it had just given up.

**Fix.** A node keeps its older proofs, ever fewer as they age. After falling back, the one warning states the age of the newest that the answer holds in full.
The checker no longer skips answers with a second warning.

**Tests.** internal/query/age_test.go. The run of the outside checker that showed it was not repeated with this commit.

**Cost.** A node keeps a few dozen frontiers. The stated age may be up to about one and a half times the true one.

**Tried against the fix.** 1,500 random histories of three lanes, with slow and missing proofs and up to four shards behind in different ways. The stated age was never less than that of a write which the answer lacked.
