# COL-7, PRO-6: SIGTERM ended a node with status 1 though it had lost nothing

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** The last line was a bare "context deadline exceeded", after 25 s.

**Cause.** Any step of the shutdown that ran out of time was the process's error: closing lanes, which safety never needs, or waiting for a read or a slow client.

**Fix.** The only error is an acknowledged buffered write that was not committed, and the message says how many. Closing the lanes gets 10 s, and its failure is logged.
Requests that are left after 23.5 s get 503, and connections that are left a second later are closed.

**Tests.** internal/node/stop_test.go.

**Cost.** The writes have 24.5 s, where they had 25, so that the process is gone within 25.
