# K8: a time that lacks a digit is stored in the 1970s if it falls on a whole minute

Status: fixed

**Found by** a reading of the journal and the manual.

**How it showed.** The row was acknowledged, and no query of the present found it.

**Cause.** Whole minutes of the 1970s were taken for imported history. The time 179999940000 ms may be 07:50 on 15 January 2027 without its last digit, or 07:59 on 15 September 1975.

**Fix.** Both are rejected with the reason, since a refusal can be seen and a misplaced row cannot. Such a line still counts towards its write's id: see [the journal](../read-back-as-sent.md).

**Tests.** `TestARowsTimeWithADigitOrTwoAmissIsRefused` in internal/base/unixtime, and `TestEveryRowIsStoredOrReported` in internal/api/otlp.

**Cost.** Real rows of January 1974 to October 1975, and of two months of 1970, are rejected too, which widens [W29](w29-a-valid-time-is-rejected.md).
