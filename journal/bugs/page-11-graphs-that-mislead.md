# page-11: some graphs mislead

Status: open

**Found by** a model that compared the web page with the API. Two series near a billion show "1G" everywhere. "Show only this series" carries over to a new query. A gauge named `queue_count` is first drawn as a rate. A service with a slash in its name becomes two.

No fix was tried.

**Test.** web/test/open-bugs.js shows the first.
