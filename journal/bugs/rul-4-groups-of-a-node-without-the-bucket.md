# RUL-4: nobody evaluated the groups of a node that had lost the bucket

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** Four of twelve alerts never fired, or eight if the file was loaded after the cut.

**Cause.** A node that answers its peers stays a member, and groups were shared among members alone.

**Fix.** Every other query node is a standby for a group, in its rendezvous order (`standby.go`). The first looks at the group's
state every 20 s, and each further one half as often. It takes the group up if that was due and has not moved, or has moved with
older rules than its own. It leaves when a state shows that a node with a better claim commits again. A node that cannot read the
rules leaves a group once another commits it with newer ones.

**Tests.** `TestTheGroupsOfANodeWithoutTheBucketMove` and `TestAGroupLoadedWhileANodeHasNoBucketIsEvaluated` in lab/sim.
`TestTheFirstNodeThatCanCommitStandsInUntilTheGroupsOwnCan`, `TestAnEditIsFollowedThoughTheGroupsNodeCannotReadIt`.

**Cost.** Up to about two more reads of each group's state every 20 s, across the cluster. States name their nodes and the
generation of their rules.
