# windows-3: a damaged segment passed for a later release's

Status: fixed

**Found by** a model that tested the fixes to repair and retention.

**How it showed.** 32 bytes were overwritten from the header's last on. Repair asked for a newer Pail, and mended nothing.

**Cause.** A fix of [WRI-5](wri-5-repair-other-version.md) believed the version in the header if the sections could not be read either.

**Fix.** It was undone. Only the store's format says that a later release has written.

**Test.** `TestASegmentIsOfAnotherVersionOnlyIfTheStoresFormatSaysSo`.

**Cost.** None.
