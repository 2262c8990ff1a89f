# RUL-20: an alert was dropped after 6 hours without nodes, or in a commit that was over 15 minutes late

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** After 7 hours without nodes, the alert from just before the crash was never sent. Neither was one whose commit
landed after 17 minutes.

**Cause.** The oldest evaluations were left out first, and news was read only 15 minutes back.

**Fix.** Evaluations that are over 6 hours late get 5 minutes of work, the oldest first, and only the rest are left out and
counted. Every 2 minutes a group reads its news for the last 6 hours, or as far back as its latest 256 items go.

**Tests.** `TestAnAlertOutlivesANightWithoutNodes`, `TestAnAlertInAVeryLateCommitIsSent`.

**Cost.** After such an outage the present can wait 5 minutes longer. A state can be 9 KB larger, and the longer read of news may
need blocks.
