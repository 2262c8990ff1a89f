# guards-9: rule files compiled their regular expressions unpaid

Status: fixed

**Found by** a model that tested the limits.

**How it showed.** 500 clients that each posted a group of 3.8 KB took a node of 512 MiB past 900.

**Cause.** Compiling counted only against the file's own limit.

**Fix.** The request pays for its costliest expression, and for what is kept of the others.

**Test.** `TestAChangePaysForItsRegularExpressions`.

**Cost.** Many such changes at once can get 503.

**Deletions had the same fault.** 500 previews of 600 bytes took a node of 512 MiB to 872. A preview or a deletion now pays for its selectors before it compiles them: `TestAPreviewPaysForItsRegularExpressions`.
