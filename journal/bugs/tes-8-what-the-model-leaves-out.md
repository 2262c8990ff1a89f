# TES-8: the documents did not say what the model leaves out

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

spec/lanes.pml has no witness, no rebuild, no retired lanes and no early sweep of losing copies. A reader could take `make spec` to cover them.

docs/architecture.md now lists them under the seven rules, each with the tests that cover it, and the model's own header names them.
`TestTheTestsOfWhatTheModelLeavesOutExist` fails if that table goes, or names a test that has gone. The model itself is unchanged.
