# logs-1: one write's lines of one time lose their order under two scopes

Status: fixed

**Found by** a model that tested logs and traces.

**How it showed.** Lines 1, 2 and 3 of one millisecond were sent under the scopes A, B and A, and came back as 1, 3, 2. So did lines without a time.

**Cause.** Each scope is a group of its own, and entries were ordered by group before their place in the write. Lines without a time were stamped group by group.

**Fix.** Entries are ordered by write and then by place, which mends what is stored too. A write with neither times nor a key is stamped in the order sent.
One that may be a retry is still stamped group by group, which [K21](k21-lines-of-one-time-change-their-order.md) keeps: its lines must get the times that an earlier release gave them, or they count twice.

**Test.** `TestLinesKeepTheirOrderUnderSeveralScopes` in internal/logs.

**Cost.** None.
