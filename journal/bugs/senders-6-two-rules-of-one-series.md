# senders-6: two rules that recorded one series held up their group

Status: fixed

**Found by** a model that tested senders and connectors.

**How it showed.** A rule that read the series failed with "malformed data", and so did its replays.

**Cause.** Two values for one time are kept in a wrapper that only package `sources` opens, and the overlay came after that.

**Fix.** The series that the overlay has changed go through `sources` again, as for [rules-3](rules-3-a-recorded-pair-counted-thrice.md).

**Test.** `TestOfTwoRulesValuesForOneSeriesAReaderSeesTheGreater`.

**Cost.** As for rules-3.
