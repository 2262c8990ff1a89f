# copies-7: among many services, one with a slash gives its errors to another

Status: fixed

**Found by** a model that tested the fixes of logs, traces and the page.

**How it showed.** With over 100 services all ranked, the errors of `@shop/cart` went to `cart`.

**Cause.** The fix of [page-11](page-11-graphs-that-mislead.md) did not pass the known names on when it asked about all services.

**Fix.** It does.

**Test.** web/test/services.js.

**Cost.** None.
