# RUL-6: a group committed a state that no node could read back, and stopped for good

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** `/api/v1/rules` gave the whole tenant 422, and a successor sent nothing.

**Cause.** Alerts were counted before JSON, which makes `<` six bytes, and a state was read with one query, under the limit for
one.

**Fix.** Alerts are counted as JSON, and ends have a budget on the node (RUL-7). A state that is still too large for one query is
read a line at a time, so a small node can follow a large one.

**Tests.** `TestAStateThatWasCommittedCanBeReadBack` and `TestASmallNodeReadsTheStateOfALargeOne` in e2e.

**Cost.** Alerts with many `<`, `>`, `&` or control characters reach the 4 MiB sooner.
