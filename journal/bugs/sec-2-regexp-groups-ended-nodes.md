# SEC-2, SEC-16: one regular expression ended every replica, and as a rule each new node

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** `(.?)` written 15,000 times, in `label_replace`, `| regexp` or a template, ended a node of 512 MiB, and then the next owner.
`a)(?:` before 3 million instructions got 200, where the limit is 200,000.

**Cause.** Only instructions were counted, but a match holds a thread for each instruction, with a place for every group. What could not be parsed
was let through, and the group that `label_replace` puts around an expression can make it valid.

**Fix.** Package `sched/regex` counts, compiles and matches every expression of a query. It counts the text as it will be compiled, and bounds groups by the
program's size. Go keeps a match's threads for the next expression of a like size, so the bound is by those classes of size: otherwise one expression could bring the threads and another the groups.
A filter or a matcher with too many groups is compiled without them. A shard pays for compiling LogQL, and a match that may hold over 256 KiB borrows that while it runs.

Relatives were found by timing odd and random expressions, and are counted too. Prometheus's parser takes 2 ms for each class such as `\S`, which allowed minutes that nothing could stop.
It takes quadratic time to list the words of `[a-p][a-p](a)(a)...`, 2.8 s for 24 KB. Go's parser took 3.7 s for a class full of `[:`, and Go makes 7 MB of tables for `(?:\pL{30}){30}`.

**Tests.** On real nodes `TestRegexpGroupsStayWithinTheMemory`, `TestOneQueryDoesNotEndEveryQueryNode`, `TestAStoredRuleDoesNotEndEachNewNode` and `TestAnUnbalancedRegexpDoesNotLiftTheLimit`.
In the package `TestWhatWouldTakeMuchMemoryOrTimeIsRefusedFirst`, `TestAMatchHoldsNoMoreThanItBorrows` and `TestAVariableMayHaveThousandsOfValues`.

**Cost.** New limits, which docs/security.md lists. Groups and alternatives count for a little more than they did. No change of format or protocol.

**Tried against the fix.** A node of 6aee70d and a fixed one, of 512 MiB each, were asked the same 243 queries: variables of 200 to 5,000 values in both languages, with suffixes, gaps and folded case, `label_replace`, `info`, parsers and templates.
They differed only for PAT-1, and where one matcher had over 250 classes such as `[^-]`, which took 1 to 20 s and now gets 422. A list of 5,000 values that folds case took 1.0 s, where it took 0.12.
