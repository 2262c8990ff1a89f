# PQL-5: a sum leaves out the counts of buckets that lie inside their own histogram's zero bucket

Status: open

**How it showed.** Three histograms had a zero threshold of 4, and one observation each in the bucket from 1 to 2. Their sum had a count of 3, and buckets that held 1.
Such a histogram contradicts itself, since its zero bucket should hold that observation. What is stored is whole.

**Cause.** Prometheus's addition passes over the buckets below the threshold, and does not count them in the zero bucket. Its validation accepts them.

**Test.** `TestBugASumKeepsTheCountsOfBucketsInsideTheirOwnZeroBucket`, marked.

**Tried.** For a threshold that is infinite or the largest float, writes refuse the row and reads move the counts to the zero bucket (PQL-2). That was not extended to all thresholds:
it would reject rows that Prometheus takes, and change stored ones as they are read. Moving the counts only before an addition (`query/zeros.go`) has not been tried.

**Meanwhile.** Have senders count everything up to the zero threshold in the zero bucket.
