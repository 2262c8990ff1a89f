# guards-5: a rule file with carriage returns took a node far past its memory

Status: fixed

**Found by** a model that tested the limits.

**How it showed.** A body of 4 MB took a node of 512 MiB past 1,024.

**Cause.** The charge for parsing counted only one of YAML's line breaks.

**Fix.** It counts all of them, also in UTF-16.

**Test.** `TestEverySpellingOfALineBreakCostsTheSame`.

**Cost.** None.
