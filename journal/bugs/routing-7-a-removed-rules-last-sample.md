# routing-7: two runs disagree on a removed rule's last sample

Status: open

**Found by** seed 94000143 of the oracle's `draw`, the only one of 600 new seeds to fail. It fails at 060914c1 too.

**How it shows.** A recording rule is removed at 262.1 s. The run with faults lacks the sample that is due at 265 s, and the calm run has it.

**Cause,** as far as the two runs' steps show it. The calm run is the odd one: its node evaluated the old text 2.9 s after the edit. A real node may do that until its next poll.
But the edits of this world do not race, so the oracle should have held that node back (`mayHaveOldRules`). Why it did not is unknown. So the fault may be the test's, and no sample that was due before the edit is missing.

**What is left to try.** Log when the calm run's node reads the index and when it takes the new text, and compare that with `followTime`.

**Test.** `TestBugTwoRunsAgreeOnARemovedRulesLastSample`, with the tag `large`.
