# guards-1: one lz4 write of 32 KB ends a node

Status: fixed

**Found by** a model that tested the guards against bad requests.

**How it showed.** A body that was the magic number of lz4's legacy frame, 8 million times, ended a node of 4 GiB with a stack overflow.

**Cause.** The library's reader calls itself for each legacy frame that is empty. No recovery catches an overflow of the stack.

**Fix.** A body with a thousand such frames in a row, anywhere in it, gets 400. Refusing all legacy frames would have needed a second parser of frames, and would have refused bodies that worked.
The readers of gzip, zstd and snappy go through empty frames in a loop.

**Test.** internal/api: `TestARunOfEmptyLz4FramesIsRefusedWhereverItBegins`.

**Cost.** One search through each lz4 body.
