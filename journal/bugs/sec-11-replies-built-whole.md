# SEC-11, SEC-14: a reply was built whole in memory, and nobody paid for it

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** One LogQL query to an empty store killed a node of 512 MiB. So did 100 slow readers of a list of 10,000 rules.

**Cause.** `call.samples` spelt each point, in up to 330 bytes, into one slice. Streams, lists and traces were encoded whole too, from maps and structs made for the purpose.

**Fix.** They are written through `api.JSONWriter`, in pieces of 64 KiB, straight from what the query is charged for until the reply is sent. So are the messages of a live tail, and the lists of rules and alerts.
The points that LogQL's operators make of nothing, as `vector` does, are now charged too.

**Tests.** `TestALogQLMatrixStaysWithinTheMemory` and `TestListingRulesStaysWithinTheMemory` (large), `TestPointsThatNoScanBroughtAreChargedFor`, `TestJSONWriterSpellsTextAsGoDoesAndInPieces`.

**Cost.** None to the format. The query that showed the bug gets 422 on that node, since its points alone pass 32 MiB.

**Tried against the fix.** On a real node of 256 MiB, 80 clients that did not read asked each of twelve large queries of logs, metrics and traces, with text that grows sixfold in JSON. Three of the queries got 422. The node's peak was 198 MiB.
