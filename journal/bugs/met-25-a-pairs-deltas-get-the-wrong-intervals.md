# MET-25: the deltas of a pair get the other server's intervals

Status: fixed

**Found by** a model that followed a tester's lead. 872a33df has it too, with other numbers.

**How it showed.** Two collectors with a replica label sent the deltas of one series. If they had different intervals, `irate` was 1.33 for 1. If each relayed two workers, it was 5 or 1 for 3.

**Cause.** `keepChosenDeltas` kept one interval for each millisecond: the shortest of any server and any worker. The sample was the sum of all workers of the server in use.

**Fix.** A sample keeps all the deltas of its own server, and none of the other's.

**Test.** `TestAPairThatRelaysDeltasAnswersAsTheServerInUse`.

**Cost.** None.
