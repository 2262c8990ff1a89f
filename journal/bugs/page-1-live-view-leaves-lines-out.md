# page-1: the live view leaves lines out in silence

Status: fixed

**Found by** a model that compared the web page with the API. A third of a busy service's lines were never drawn, nor was an error that came 3 s late.

**Cause.** The list was sorted by time and cut to its limit, with no word of that.

**Fix.** It keeps the lines that came last, whatever their times, and says how many it has left out.

**Test.** In web/test: "the live view says how many lines it leaves out, and shows a late one".

**Cost.** None.
