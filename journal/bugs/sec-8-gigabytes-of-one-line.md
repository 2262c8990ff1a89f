# SEC-8, SEC-9, LOG-2: a short LogQL query made gigabytes of one line

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** A template of 115 bytes ended a node of 512 MiB. So did many fields that unescape one value, many labels of one value, 15,000 templates, and templates that compile expressions.

**Cause.** A template's budget did not see methods such as `Time.Format`, and counted a struct as nothing. Nothing bounded a row's scratch space or its labels. Each template had its own copy of the labels, and its own 64 expressions.

**Fix.** A row's scratch space grows in one place, to at most 32 MiB, and its parsed labels may come to as much. Both are borrowed from the scan's task before they are made, as is what templates spend.
The arguments of a method pass through the budget, so `.Format` and `.Unix` still work. A parsed time zone's name has at most 10 bytes, since a layout can repeat it. `fromJson` pays for each value.
A pipeline's templates share one map of labels and 4 MiB of expressions, and a query has at most 1,000 templates.

**Tests.** On real nodes `TestTimesInTemplatesStayWithinTheMemory` and `TestStagesOfOneLineStayWithinTheMemory`. In one process `TestAQueryCannotMakeGigabytesOfOneShortLine`,
`TestNoPipelineTakesLongOrMuchForOneRow` and `TestMeteringLeavesWhatTemplatesMean`.

**Cost.** The new limits, in docs/logs.md. A template that compares two labels spends their length. No change of format or protocol.
