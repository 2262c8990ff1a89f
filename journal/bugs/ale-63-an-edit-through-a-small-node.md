# ALE-63: an edit through a node without room for the file made its groups anew

Status: fixed

**Found by** a model that read the rules' code.

**How it showed.** In a test, the groups got a new time of creation and no earlier texts. A node that then reads a group's record takes it for that of an earlier group.

**Cause.** The node kept the old file unparsed, and so found no groups to go on from.

**Fix.** It parses the file for the edit alone. A file that is too large for that is still replaced as a whole, so edit it with `pail rules`.

**Test.** `TestAnEditThroughANodeWithoutRoomForTheFileKeepsItsAlerts`.

**Cost.** Such an edit parses two files.
