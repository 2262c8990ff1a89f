# CHK-1: a live tail never sends a stored line that is stamped over a minute ahead

Status: open

The witness found it at 563640f, with the seed 11. Eleven writes were stamped ten minutes ahead. A tail that opened eight minutes later stayed open past their time, and never sent them.

It came with 9e1586f, since which a tail follows commits. The first batch ends a minute from now, and later polls read only new commits, so a line that is already stored and is later than that is in neither.
Before, the tail sent it when its time came. The line is stored, and a query finds it.

`TestBugATailSendsAStoredLineThatIsStampedAhead` shows it. No fix has been tried. One would be to follow the first batch with all later lines of the same snapshot.
