# shippers-9: a stack trace with two equal frames changes its order when it is sent again

Status: limit

**Found by** a model that tested shippers. 872a33df has it too.

**How it shows.** Three Loki pushes have lines of one nanosecond: `a R`, then `b R c`, then all five. They come back as `a R b c R`.

**Cause.** The second push's `R` is [taken for a copy](w1-a-real-repeat-counts-once.md) of the first's. Only the third push shows that there are two, so the second `R` gets that push's arrival.

**Attempt.** Each line was given the place that it has in the push with the most lines of its time. The test below then passed, but a longer push of earlier lines moved them behind later ones,
so `TestStackTracesKeepTheirOrderHoweverTheyAreSentAgain` failed. That case is the commoner, and the change was undone.
The pushes would have to be aligned with each other as sequences, and a filtered search does not read the lines that align them.

**Test.** `TestBugAStackTraceWithEqualFramesKeepsItsOrderWhenItIsSentAgain` in internal/logs.
