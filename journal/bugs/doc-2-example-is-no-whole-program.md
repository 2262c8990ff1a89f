# DOC-2: the client's example was not a whole program

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

docs/client.md called client/example_test.go "a whole program". It calls `startPail`, which is in another test file and uses internal packages.

The guide now has a program of its own. `TestTheClientsGuideWorksInAnotherModule` takes it from the page, builds it outside the module, and runs it against a real node.
