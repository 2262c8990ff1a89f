# W16: bytes that are not Unicode text are replaced

Status: open

**Found by** reading the manual, which admitted it.

**How it shows.** A log line or a span in Latin-1 is acknowledged, and comes back with U+FFFD for its other bytes. That is against P43.
Logs also lose attributes' types and empty values, since LogQL has only texts and takes an empty one for none.

A metric's start time is no part of an answer either. PromQL and remote read have no place for one, and Prometheus drops it by default too.

**Cause.** The decoders replace such bytes.

**Why no fix is possible** that keeps the promises. Loki's and Jaeger's replies are JSON, and a JSON string holds only Unicode text. Whatever stood for the byte E9 would also be the answer for a line that had that very text.
The other way is to refuse the row. That loses all of a line for one byte, and shippers that work today would start to lose lines.

**Test.** `TestBugALineThatIsNotUnicodeComesBackAsItWasSent` in internal/logs.
