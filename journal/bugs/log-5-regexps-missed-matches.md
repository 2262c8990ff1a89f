# LOG-5, MET-10: regular expressions missed what they match, or matched too much

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** `E[0-9]|[Ee]rror` missed `error`, and `(?i:b)|a` matched `A`, in both languages.

**Cause.** Prometheus's matchers use a fork of `regexp` that takes `E` and `[Ee]` for one prefix. Their shortcuts also fold case for all of a class that has the flag.

**Fix.** Selectors, filters and `label_replace` use `sched/regex`, which stands on Go's own parser and matcher. Its one shortcut lists all that an expression can match, as words with gaps for `.*` and `.+`, and gives up if they are many.
The engine still tries the selector of `info` on the names of its series. Pail tries them first, and refuses the query if the two would differ.

**Tests.** `TestARegexpFilterFindsEveryMatchingLine`, `TestARegexpOnALabelMeansWhatItSays`, `TestACaseFlagStaysInItsGroup` and `TestAClassOfBothCasesIsNotTakenForALetter`.
Random expressions and texts, with odd cases and bytes that are not UTF-8, are compared with Go's package in `TestAMatcherMeansWhatGosPackageDoes`, `TestASearchMeansWhatGosPackageDoes` and `TestQuickAndWatchedMatchesAreThoseOfGosPackage`.

**Cost.** A PromQL matcher is prepared twice, since Prometheus's parser still makes its own. Some that it had a shortcut for, such as a long list that folds case, now run as programs. Not timed.
