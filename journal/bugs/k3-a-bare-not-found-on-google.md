# K3: a proxy's bare 404 counts as an absent object on Google's store

Status: open

**Found by** a reading of the journal and the manual.

**How it showed.** A 404 whose body is `Not Found` is believed.

**Cause.** The emulator that the tests use answers with the same bytes.

**Fix.** None was tried. It needs a way to tell the emulator from a proxy.

**Test.** `TestBugAProxysBareNotFoundIsNoAbsentObjectOnGoogle` is marked.

**Cost.** None.
