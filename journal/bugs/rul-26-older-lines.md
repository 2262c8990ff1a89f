# RUL-26: "Show older lines" never got past a millisecond with more lines than the page

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** With 300 lines of one time, every click showed the same 200.

**Cause.** The next range ended just after the oldest line shown, so as to skip none of its millisecond.

**Fix.** If the whole page is of one millisecond, it says that there may be more and how to see them, and the button goes on before that millisecond.

**Test.** web/test: '"Show older lines" gets past 300 lines of one second'.

**Cost.** None. Loki's API has no cursor, so the rest of such a millisecond takes a larger page or a filter.
