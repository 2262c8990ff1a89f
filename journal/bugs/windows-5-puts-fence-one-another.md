# windows-5: on a slow disk, puts on `file://` fenced one another again and again

Status: fixed

**Found by** a model that tested the fixes to repair and retention.

**How it showed.** Each link and rename took 1.2 s. Of four commands that changed the retention at once, one or none ended in 90 s.

**Cause.** The attempt on [K48](k48-a-paused-process-holds-a-key.md) took any claim away after a second. No release had it.

**Fix.** The attempt was undone. A wait that grew to 16 s let two of the four commands end, and none once it was counted across calls.

**Test.** The tester's script, which needs `strace` and is not in the project.

**Cost.** K48 is open again.
