# ALE-8: a deleted group lost its last alerts to a stall of the store

Status: fixed

**Found by** whom was not recorded.

**How it showed.** A group was deleted while it was behind, and the store then stalled for 40 s, or took no commits. The alert that it owed was never sent. Its evaluations were counted as missed.

**Cause.** The 30 s that a deleted group may work included waiting for the store, and work that a failed commit threw away.

**Fix.** A node counts the proofs and commits of its rules that fail or take over 2 s. If there has been one, a deleted group that has used its time gets it again: up to three times, since its own load may be the cause,
and without that limit while its commits fail (`rules/grace.go`).

**Tests.** `TestADeletedGroupLosesNoAlertToAStallOfTheStore`. Seven of its eight cases failed before.

**Cost.** On a slow store, a deleted group that is slow can work for 2 minutes. A stall of blocks alone, with proofs and commits quick, is ALE-17.
