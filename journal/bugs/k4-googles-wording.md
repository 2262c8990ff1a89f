# K4: Pail went by how Google words its errors

Status: fixed

**Found by** a reading of the journal and the manual.

**How it showed.** Against a mock with other wording, an absent bucket looked empty. A 304 for an absent object, which Google's reference allows, hid a deleted checkpoint.

**Cause.** Any 404 with Google's header counted as an absent object, and any 304 as an unchanged one.

**Fix.** A 404 with unknown wording needs a listing to bear it out. A 304 that names no generation is followed by a read of the object's first byte. A refusal that speaks of a checksum or a hash in any words has the put sent again.

**Test.** `TestAbsenceAtGoogleDoesNotRestOnItsWording`.

**Cost.** If Google's 304 names no generation, each conditional get of an unchanged object takes two requests.

**Limit.** Pail has still not run on Google's own store.
