# streams-1: over HTTP/1.0, a remote read that was cut looked whole

Status: fixed

**Found by** a model that tested streamed remote reads.

**How it showed.** A read of 12 series lost its snapshot after the first four. The client got 200, four whole frames, and an ordinary end of the reply. No release had it.

**Cause.** The frames have no mark for their end, so only HTTP can say that a stream is whole. In HTTP/1.0, which some proxies speak to their servers, a reply ends when its connection does.

**Fix.** Such a client gets samples, as it did before, or 400 if it takes only chunks. Half a frame before the cut would not do, since a node that is killed sends none.

**Test.** `TestACutStreamLooksWholeInNoVersionOfHTTP`.

**Cost.** Behind such a proxy, an answer must fit a query's memory.
