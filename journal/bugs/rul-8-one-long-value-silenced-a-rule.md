# RUL-8: one long value in a log line kept a rule from firing for anybody

Status: fixed

**Too many alerts.** A rule that gives too many alerts still fails, but no longer in silence. Its annotations are cut to 200 bytes. It goes on with the alerts that it has, and sends the shortest of the others, up to half of its group's room: some thousands (`TestManyValuesSilenceNoOtherAlert`, `TestManyShortValuesSilenceNoOtherAlert`). That costs it a second query. The rest are [written off](../saying-when-blind.md), and the built-in alert says how many they are (`TestAStormSaysHowManyAlertsDidNotFit`).

**Why the bound stays.** Two promises conflict: that every alert is sent, and that a node's limits hold against floods. An alert is committed before it is sent, and kept until its end is, and a writer can make any number. Past any bound some are left out. Of 20,000 users with one line each, nothing tells which is the real one.

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** With one user name of 40 KB, the alert for `root` was never sent.

**Cause.** One series that could not be stored failed the whole rule.

**Fix.** `storable` cuts the longest values of such a series, drops labels if it must, and adds `pail_cut` with a hash of the
whole. It does so for recording rules too. If a rule's alerts pass 4 MiB, all long values are cut.

**Tests.** `TestOneSeriesThatCannotBeStoredSilencesNoOtherAlert`, `TestManyLongValuesSilenceNoOtherAlert`,
`TestAnyLabelsCanBeMadeStorable`.

**Cost.** None for series that could be stored.
