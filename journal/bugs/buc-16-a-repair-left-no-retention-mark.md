# BUC-16: a repaired checkpoint that was put back brought back a shorter retention

Status: fixed

**Found by** whom was not recorded.

**How it showed.** After a repair, the checkpoint and the witness from before it were put back, and the retention was raised to 400 days. Then the repaired two were put back.
They were believed, with their 30 days, by which older rows would have been deleted.

**Cause.** A repair raises the version of the retention when it rebuilds the catalog or gives rows up, and did not store that in the object `retention` (WRI-11).
So the change on the other branch got a version that was no higher.

**Fix.** Each pass of `pail repair --apply` ends by making the checkpoint the witness and marking its version, unless that is marked. This also completes a repair that was killed. A rebuilt catalog's version is above the mark.

**Tests.** internal/repair: TestARepairedCheckpointThatIsPutBackDoesNotShortenTheRetention, which failed without the fix for both kinds of repair, and TestACheckpointThatIsLostAfterARepairKeepsItsRetention.

**Tried against the fix.** A repair that was killed between its checkpoint and its mark, and never run again, still brought the 30 days back. The mark cannot go first, since nodes would take the stored checkpoint for an old one.
So a repair first notes the version in `retention-reserved`, which only `pail retention` reads, to go beyond it. And a repair of a sound store replaced the witness, if the retention had ever been set.
TestTheCheckpointOfAKilledRepairThatIsPutBackDoesNotShortenTheRetention and TestARepairOfASoundStoreWhoseRetentionWasSetPutsNothing failed without these changes.

A `pail retention` that was killed before its mark had the same window: its one day came back over a later 400, and over a later command that asked for the 30 days which the store had again.
It now reserves its version too, and makes a new one even for the same rules if a higher one is reserved (TestTheCheckpointOfAKilledChangeThatIsPutBackDoesNotShortenTheRetention, both of whose cases failed before).
A reservation that is deleted or damaged stops no command, and is no damage to fsck (TestTheRetentionCanBeChangedByTwoAtOnceWhateverBecameOfItsReservation). It then protects nothing.
In 400 random runs of up to five changes, each killed at some put, with earlier checkpoints put back in between, no checkpoint that was put back shortened the last finished change.

**Cost.** After a command that was killed between its reservation and its checkpoint, the next change skips a version. Alerting rules take that for a loss, as they do two changes at once, and some do not replay their earlier evaluations.
A few requests for each pass, and a new object, which older builds ignore. If both the checkpoint and the witness from before such a repair are put back, the store needs another repair, which sets the retention to 100 years and says so.

**If the reservation is lost too.** The killed change and the later one then had the same number. So `retention-lineage` now names the checkpoint that made the mark, and any that does not follow from that is refused.
`TestAKilledChangeThatIsPutBackShortensNothingThoughItsReservationWasLost` was marked. At first the mark itself did, which was [lifts-4](lifts-4-an-old-node-cannot-read-the-mark.md).
