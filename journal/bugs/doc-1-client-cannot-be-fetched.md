# DOC-1: `go get pail/client` fails

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

docs/client.md offered `pail/client` and did not say how to get it. The module is called `pail`, which is no path that Go can fetch, and the project has no public address to name it by.

The guide now gives the `replace` that points another module at a clone. `TestTheClientsGuideWorksInAnotherModule` runs that command in a new module, and builds against it.
It copies Pail's requirements in place of `go mod tidy`, so as to need no network. Both commands were also run once by hand, in an empty module.
