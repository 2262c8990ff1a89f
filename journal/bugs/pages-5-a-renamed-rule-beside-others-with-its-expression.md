# pages-5: a renamed rule lost rows beside others with its expression

Status: fixed

**Found by** a model that tested the fixes to rules.

**How it showed.** A rule was renamed as it moved to a shorter offset, and a cause between the two offsets paged nobody. The same edit had brought other rules with its expression.

**Cause.** One of those was taken for the renamed rule, whatever its offset.

**Fix.** Nothing tells which it is. So the old rule is evaluated up to the one that begins latest.

**Test.** `TestARenamedMoveToAShorterOffsetSkipsNoRowsBesideRulesWithItsExpression`.

**Cost.** If the true one kept its offset, a cause in those rows pages under both names.
