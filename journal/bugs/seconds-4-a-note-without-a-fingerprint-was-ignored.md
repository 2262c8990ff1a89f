# seconds-4: a repair ignored the notes of lifts that e9a7d868 had written

Status: fixed

**Found by** a model that tested the second fixes of repair and limits. The deletion stood again, and hid a later sample.

**Cause.** The fix of windows-6 put a fingerprint where those notes have a random number.

**Fix.** A fingerprint begins with 32 fixed bits. A note without them goes by its date alone.

**Test.** `TestANoteWithoutAFingerprintMayBeOfAnyDeletion` in internal/store/catalog, seen to fail without the fix.

**Cost.** A fingerprint has 32 bits in place of 64.
