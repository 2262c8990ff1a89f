# K25: after over 32 edits, a late evaluation has the wrong text

Status: fixed

**Found by** a review of what the manual and the journal admit.

**How it showed.** A threshold was changed 33 times while no node ran, and the alert of its first text was lost. The rule stayed healthy, nothing was logged, and the counter that showed it was gone after the next kill.

**Cause.** A shelf keeps 32 earlier texts of a group, in 8 MiB.

**Attempt.** The bound of 32 was taken out. But every node links a group's texts with each other after each edit, and no tenant's rules are followed meanwhile. For a group of ten rules that took 1 ms with 32 texts, 0.1 s with 500 and 2.4 s with 2,000, and the 8 MiB hold many more.

**Why the bound stays.** Edits need no running node, so any number may come before the next evaluation. Past any bound, either a text is dropped or the edit is refused. To refuse it breaks the promise that a change is followed, also for the edit that would mend the group.

**Fix.** The times whose text is gone are [written off](../saying-when-blind.md). Their own alerts are still not sent.

**Test.** `TestEvaluationsWhoseTextIsGoneShowInTheAlertTheLogAndTheStatus`, `TestAWriteOffOutlastsKillsAndAnAlertmanagerThatIsDown`.

**Cost.** None.
