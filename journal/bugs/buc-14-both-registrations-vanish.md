# BUC-14: strong reads lack a new lane for a while if something deletes both its registrations

Status: open

**How it shows.** Both copies are deleted in the 2 s before a checkpoint lists the lane. A strong read without a token gets 200 without its writes, until the writer registers it again, some 6 s later, or the sweeper does, in up to ten minutes. Nothing is lost.

**Why it stays.** A survey can find a lane only by an object that it lists. BUC-3 made that two objects, and any number can be deleted.
To list `commits/` instead would read every unswept record's key for each strong read, and one more LIST already failed TestStrongReadsShareTheirBucketRequests.
To acknowledge nothing until a checkpoint lists the lane would close it, and break the promise that writes go on while no checkpoint is written.

**Test.** lab/sim: TestBugAStrongReadAtOnceSeesALaneWhoseRegistrationsBothVanished.

**Meanwhile.** Let nothing else delete in the bucket, and read with tokens.
