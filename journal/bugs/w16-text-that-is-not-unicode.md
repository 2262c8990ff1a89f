# W16: bytes that are not Unicode text are replaced

Status: limit

**Found by** reading the manual, which admitted it.

**How it showed.** A log line or a span in Latin-1 was acknowledged without a word, and came back with U+FFFD for its other bytes. `caf\xe9` and `caf\xe8` could not be told apart.

**Cause.** Replies are JSON and blocks are Parquet, whose strings hold only Unicode text.

**What was mended.** A line keeps its bytes in base64 as the metadata `pail_base64`, and a label or an attribute as `pail_base64_NAME`. The sender is warned of all that is not kept. See [the journal](../read-back-as-sent.md).

**What remains.**

- A span is identified by its stored content, so nothing can be added to it without making its retry a second span. The reply names the span.
- Half of a surrogate pair in JSON stands for no bytes at all. The reply warns of it, as it does of such bytes in an attribute's name.
- Two log writes that differ only in such bytes, to the nanosecond, have one id, and count once.
- Logs lose attributes' types and empty values, since LogQL has only texts and takes an empty one for none.

**Tests.** `TestBytesThatAreNotUnicodeAreKept` and `TestWhatCannotBeKeptIsNamedAndCostsNoLine` in internal/logs, and `TestEveryRowIsStoredOrReported` in internal/api/otlp.

**Cost.** Such a line is stored a second time, a third larger.
