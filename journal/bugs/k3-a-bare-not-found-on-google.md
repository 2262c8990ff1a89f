# K3: a proxy's bare 404 counts as an absent object on Google's store

Status: fixed

**Found by** a reading of the journal and the manual.

**How it showed.** A 404 whose body is `Not Found` is believed.

**Cause.** The emulator that the tests use answers with the same bytes.

**Fix.** Such a 404 is believed only if a listing then lacks the object. A proxy's page does not pass for a listing.

**Test.** `TestAProxysBareNotFoundIsNoAbsentObjectOnGoogle`, which was marked.

**Cost.** One listing for each absent object, on the emulator alone.
