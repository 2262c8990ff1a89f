# clients-9: `Follow` goes back to a frozen node

Status: fixed

**Found by** a model that tested the clients and connectors. A line came after 150 s.

**Cause.** It dialled the same node again if the lost connection had served.

**Fix.** It moves on whenever a connection ends.

**Test.** `TestFollowGoesToAnotherNodeWhenAConnectionThatServedIsLost`.

**Cost.** None.
