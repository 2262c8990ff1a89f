# RUL-10: a redirect in front of Alertmanager counted as delivery

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** After a 301 the alert counted as accepted, and no POST had arrived.

**Cause.** The client followed the redirect with a GET, which answers 200.

**Fix.** Only redirects that keep the POST are followed. A reply that is a web page is no receipt either.

**Tests.** `TestARedirectIsNoReceipt`.

**Cost.** None.
