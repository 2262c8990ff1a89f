# SEC-30: beside deletions with large regular expressions, a preview took tens of seconds of CPU

Status: fixed

**Found by** the test that gives every route its extremes.

**How it shows.** A tenant with one sample had made dozens of deletions of metrics, some with patterns of 63 KiB or more. The preview of one more, with a pattern of 2 KiB, then took 22 s of CPU in one run and 36 s in another.
The node stayed within its 512 MiB. What the tenant's queries take was not measured.

**Cause.** In a profile, three quarters of the CPU went to compiling regular expressions. A scan compiled each standing deletion twice, and its own matchers once more for each. A preview did all that again for each of its selectors.

**Fix.** A selector that is made from a filter keeps that one's compiled matchers. That alone left a preview of 9,000 selectors at 77 s. So a preview now looks once for the deletions that any of its selectors can meet.
The dearest request of the test then took 6.3 s.

**Test.** internal/node: `TestLongEveryRouteBearsItsLargestWidestAndDeepestInput`, under the tag `long`, which no longer leaves previews out.

**Cost.** A preview with several selectors holds every deletion of its span that still has points. A query still compiles the standing deletions once for each of its selectors, of which it may have 500.
