# RES-3: a node that had lost the bucket never learnt that authentication was on, and served strangers through its peers

Status: limit

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** An ingester was cut from the bucket, and then a credential was added. 345 s later it still showed a tenant's new lines, and took its writes, without one.
A node also stayed open if `access` was put and deleted between two of its reads.

**Cause.** A node distrusted only a copy that had authentication on, and peers trust the node that passes a request on. `Guard.refresh` never looked at `guarded`.

**Fix.** The reply to each heartbeat says whether the leader asks for credentials. An open node that hears so, and has not read the policy for 20 s, answers 503 until it has.
A node that can read the bucket goes by that alone, so a leader with an old copy shuts nobody out. While `access` is absent, each read looks at `guarded` too.

**Tests.** lab/sim/guard_test.go, and `TestAPolicyThatIsLostBeforeANodeHasReadItLeavesNoNodeOpen` in internal/access. On real nodes, the one that was cut off answered 503 after 30 s and after 345 s.

**Cost.** A new field in the reply to a heartbeat. A node of a store that never had a policy makes three requests every 10 s instead of one.

**Limit.** A node that reaches neither the bucket nor a leader that has heard of the policy stays open. BUC-9 closed two more cases.

**What is left.** An open node that reaches neither the bucket nor a leader goes on serving strangers after a credential is added. It cannot tell that from an outage in which nothing has changed, and there it must answer `any` reads (P39). `TestBugAnOpenNodeWithoutTheBucketServesNoStrangerOnceACredentialIsAdded` shows it.

**Bound.** A node that serves beyond loopback with `--insecure` now stops after 5 minutes without the policy, as one with authentication does (P172). That bounds the leak and does not close it.
It costs such a node its `any` reads in a longer outage. `TestAnOpenNodeBeyondLoopbackStopsOnceItsPolicyIsOld` failed without it.

**Why no fix is possible.** A store has one node and no credentials, and from some moment none of the node's requests to the bucket is answered. In one history the bucket is down, and P39 says that a stranger's `any` read is answered.
In the other only the node's link is cut, and `pail access add` returns elsewhere, so P93 says that the same read is refused. The node sees the same in both.
The command could wait for the node's word instead. But it cannot tell that node from one that was killed, and would then never return.
