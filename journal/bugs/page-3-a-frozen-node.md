# page-3: the page said that a frozen node was answering

Status: fixed

**Found by** a model that used the web page through faults.

**How it showed.** After SIGSTOP, Cluster said "Every node answers" and Live said "Following" for all of 70 s.

**Cause.** Requests had no timeout, and a browser does not show a websocket's pings.

**Fix.** Any request that is 10 s late puts a note over the view, and Cluster then shows no verdict. A request is given up after 150 s. A tail that is up to date repeats its cursor every 5 s, and the page says when the last came.
A probe beside the tail would not do, since a balancer may send it to another node.

**Test.** In web/test: "the live view and the cluster say that their node has stopped answering".

**Cost.** One small message every 5 s for each idle tail that has cursors.
