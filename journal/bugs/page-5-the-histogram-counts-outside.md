# page-5: the histogram of logs counts lines outside the range

Status: fixed

**Found by** a model that compared the web page with the API. It said 51 lines above a list of 22.

**Cause.** Its first and last bars were whole steps.

**Fix.** Those two are counted to the range's ends.

**Test.** In web/test: "the histogram counts only the lines in the range".

**Cost.** Two more small queries.
