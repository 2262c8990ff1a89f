# COL-6: a trace of 4 MB was acknowledged, and got 422 from a node of 512 MiB

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** The forty-node check could not audit its writes of the shape "noisy services of spans": "the query passes the memory limit of 32 MiB on one node".

**Cause.** The answer was charged twice. `session.scan` charges four times each reply, for the reply and the copies made of it, and `decodeFound` charged three copies of the same bytes again.

**Fix.** `decodeFound` charges only for what a trace grows by when it is decoded.

**Test.** `TestATraceOf4MBIsReadBackAt512MiB` in lab/sim.

**Cost.** None. Larger traces are LOG-7.
