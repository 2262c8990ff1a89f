# windows-5: on a slow disk, puts on `file://` fenced one another again and again

Status: fixed

**Found by** a model that tested the fixes to repair and retention.

**How it showed.** Each link and rename took 1.2 s. Of four commands that changed the retention at once, one or none ended in 90 s.

**Cause.** The fix of [K48](k48-a-paused-process-holds-a-key.md) took any claim away after a second.

**Fix.** A process that has been fenced itself waits four times as long from then on, up to 16 s.

**Test.** `TestAProcessThatWasFencedWaitsLongerForOthers`.

**Cost.** Such a process waits as long for a paused one.
