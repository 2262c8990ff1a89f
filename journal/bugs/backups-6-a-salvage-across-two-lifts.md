# backups-6: a salvage across several lifts brought deleted rows back

Status: fixed

**Found by** a model that tested backups.

**How it showed.** A snapshot with three standing deletions was copied over its store after six lifts. The salvage said that the rows of all three were taken out, and the four lines of the second showed again.

**Cause.** The salvage makes a swept commit again from the segments that may be its own. With all its neighbours gone, those included the snapshot's. It then purged them only of the deletions that were lifted after that commit.

**Fix.** The search for a commit's segments is told how far the lane had been swept at each lift, so it takes none from before one.

**Test.** internal/repair: `TestASweptCommitIsNotMadeOfSegmentsFromBeforeAnEarlierLift`.

**Cost.** None. Rows of a deletion that was both made and lifted after the snapshot still show, as the salvage says.
