# blind-3: a late row's alert was lost if it fired only at the time of a split

Status: fixed

**Found by** a model that tested the built-in alert, with the reference's seed 581288. It was the one of 400 new seeds that disagreed, and did so before write-offs too.

**How it showed.** A rule was split, and one part went to a group with other times. A cause of 70 s lay between the old group's last evaluation and the new one's first, and its rows came late. Nothing paged, and no built-in alert fired.

**Cause.** The new part makes one more evaluation, for the time of the edit, and its replay found the alert there. But it counted only alerts that had fired after the row time which the old rule had reached, and that is the time of the edit too.

**Fix.** A replay also counts every alert that has fired in those evaluations between the two rules' (`rules/portions.go`).

**Test.** That seed is in `TestBakeriesThatOnceDisagreedAgree`, and failed before.
