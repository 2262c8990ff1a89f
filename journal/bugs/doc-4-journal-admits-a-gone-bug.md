# DOC-4: the journal admitted a bug that was gone

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

[rule-bounds.md](../rule-bounds.md) said that eight tenants with very many groups can stall the others' rules. A measurement at 6aee70d, with twelve such tenants, showed that they do not.

The entry now gives that measurement. It was not repeated. No test was added, since only a sentence of history was wrong.
