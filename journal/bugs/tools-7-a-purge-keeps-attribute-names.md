# tools-7: a purged block of spans kept the deleted rows' attribute names

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** After `--wait`, a live block still had the name of a deleted tenant's attribute.

**Cause.** A purge took its columns from its input's footer.

**Fix.** It chooses them by the spans that it keeps.

**Test.** `TestAPurgedBlockKeepsNoAttributesNameOfADeletedSpan`.

**Cost.** A purge of spans reads its block twice. A block that an earlier build purged keeps such names until it is merged or expires.
