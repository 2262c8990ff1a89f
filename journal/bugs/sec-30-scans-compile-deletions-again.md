# SEC-30: beside deletions with large regular expressions, a preview takes tens of seconds of CPU

Status: open

**Found by** the test that gives every route its extremes.

**How it shows.** A tenant with one sample had made dozens of deletions of metrics, some with patterns of 63 KiB or more. The preview of one more, with a pattern of 2 KiB, then took 22 s of CPU in one run and 36 s in another.
The node stayed within its 512 MiB. What the tenant's queries take was not measured.

**Cause.** In a profile, three quarters of the CPU went to compiling regular expressions: `shard.deletedFrom` reads the tail through `Selector.Filter`, which compiles its matchers at each call.

**Fix.** None was tried. The matchers would have to be compiled once for the scan.

**Test.** internal/node: `TestLongBugPreviewsBearTheirExtremesBesideLargeDeletions`, under the tag `long`.
