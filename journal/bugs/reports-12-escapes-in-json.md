# reports-12: rules in valid JSON were refused for an escape

Status: fixed

**Found by** a model that tested rule files.

**How it showed.** An emoji as Python writes it, or an escaped slash, was refused.

**Cause.** The YAML library knows neither escape.

**Fix.** A text that is valid JSON has those strings quoted anew, on the same lines.

**Test.** `TestAFileInJSONHasItsEscapes`.

**Cost.** An older node cannot read such a file, so load one only once the upgrade is over.
