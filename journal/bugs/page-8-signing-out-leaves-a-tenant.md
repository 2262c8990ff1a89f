# page-8: signing out leaves one tenant's names and queries for the next

Status: fixed

**Found by** a model that compared the web page with the API. The next user saw the last one's service, filters and queries. Without a node, the figures stayed on the screen.

**Cause.** Only the secret was cleared.

**Fix.** Signing out, or a revoked secret, ends a visit. All of the page is made anew, and entries of the tab's history from an earlier visit lead to the first view. The browser's own list of visited addresses is beyond a page's reach.

**Test.** In web/test: "signing out leaves nothing of the tenant", with and without a node.

**Cost.** Whoever replaces a revoked secret starts from the first view.
