# SEC-15, RUL-13, RES-5: rules that had been accepted took every query node past its memory

Status: fixed

**Found by** the review of 6aee70d that opened the round of fixes.

**How it showed.** 100,000 groups, two small files of regular expressions, a file of 8 MB from `pail rules load`, and 100 groups
that were catching up each did it.

**Cause.** Parsing, parsed files, runners, and the answers that a pass reads ahead were not charged.

**Fix.** A node parses one large shelf at a time, and only files whose entries it has memory for. Parsed files and runners each have a
budget that tenants share. A file that does not fit shows as one failing rule, and a group that does not fit is left to its
standbys and shows as late. A pass pays for its writes and for what it reads ahead. A runner starts its couriers only when it has
something to send, and evaluates on a goroutine that ends. A stored rule that a newer limit refuses fails alone, and its shelf is
not taken for damaged.

**Tests.** `TestStoredRulesStayWithinTheMemory` and `TestRulesThatCatchUpStayWithinTheMemory` in cmd/pail,
`TestManyGroupsStayWithinTheNodesMemory` in e2e, `TestFilesThatANodeHasNoMemoryForFailAndTheOthersGoOn`,
`TestAStoredRuleThatIsNowRefusedFailsAlone`.

**Cost.** For each GiB of a node, one tenant gets about 100,000 short rules and 10,000 running groups. A file is still accepted
whatever the query nodes' memory, and fails when they load it.
