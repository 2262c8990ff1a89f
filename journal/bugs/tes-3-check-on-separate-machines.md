# TES-3: the check on separate machines failed, and was not repeated

Status: unexplained

**Found by** the review of 6aee70d that opened the round of fixes.

At 1cbfa37 two of four nodes were not listening a minute after the last fault. The script of faults was blamed, without proof.

`TestLargeOutsideNodesKeepThePromisesUnderFaults` now makes the same check on one machine. The checker has only the addresses of four nodes and of the store.
A second nemesis, of which it knows nothing, kills and pauses the nodes, and cuts them from each other and from the store, one way too. Unlike the script, it reports a node that it could not start, and one that ended by itself.

```sh
go test -tags large ./lab/check -v -timeout 20m -run Outside -outside-for 6m30s -outside-clocks
```

That passed once at 59c83f3, on two cores: 16 kills, 4 outages of the store, 11,730 writes acknowledged and 45,546 reads answered, 16,065 of them by a node with a wrong clock.
`make test-large` runs it for 45 s, with right clocks.

The old failure is still not explained, since a later pass is no explanation, and no test shows it. The check has not been run on separate machines again, and that version of it is unchanged.
