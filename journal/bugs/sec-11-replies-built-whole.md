# SEC-11: a reply of the Loki or Jaeger API was built whole in memory, and nobody paid for it

Status: fixed

**How it showed.** One LogQL query to an empty store killed a node of 512 MiB.

**Cause.** `call.samples` spelt each point, in up to 330 bytes, into one slice. Streams, lists and traces were encoded whole too, from maps and structs made for the purpose.

**Fix.** They are written through `api.JSONWriter`, in pieces of 64 KiB, straight from what the query is charged for until the reply is sent. So are the messages of a live tail.

**Tests.** `TestALogQLMatrixStaysWithinTheMemory` (large), `TestJSONWriterSpellsTextAsGoDoesAndInPieces`.

**Cost.** None to the format. Long replies have no `Content-Length`, as before.
