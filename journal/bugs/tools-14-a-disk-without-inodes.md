# tools-14: on `file://`, writes use up the last inode

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** Keyed writes without timestamps each left a small file, until one inode was free. The retention could then not be shortened.

**Cause.** Room for expiry was kept only in bytes.

**Fix.** No larger a part of a disk counts as free than of its inodes.

**Test.** internal/store/bucket: `TestADiskThatRunsOutOfInodesIsAsFullAsOneWithoutBytes`.

**Cost.** None.
