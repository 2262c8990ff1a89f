# TES-16: two seeds of the simulation do not come to rest within two minutes of their last fault

Status: open

**Found by** a campaign of new seeds at e44b1a9. Both fail at b6bfc97 too.

**How it shows.** Neither loses a write or gives a wrong answer.

- Seed 1205863: an ingester of 32 KiB answers one query of logs with 429, "other work is using this node's memory", 105 times in a row.
- Seed 1214608: a block has not been swept. It was put 11 s before the time was up, and its writer went on putting others.

**Cause.** Not traced. The first may be a query that can never fit, and should get 422, or memory that was not given back. The second may be a long backlog of merges, or merges that never end.

**Not tried.** Any fix.

**Tests.** lab/sim `TestBugATinyIngesterAnswersReadsAgainAfterItsFaults` and `TestBugTheBucketComesToRestAfterItsFaults`.
