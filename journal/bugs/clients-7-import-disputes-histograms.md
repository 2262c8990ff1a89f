# clients-7, outside-8: an import causes false warnings on native histograms

Status: fixed

**Found by** a model that tested the clients and connectors, and by one that checked what Pail assumes of other systems. After an import, answers said that two different values had been sent.

**Cause.** The import leaves out empty buckets, a sender does not, and histograms were compared by their bytes.

**Fix.** Two histograms of one time are compared without their empty buckets. What is stored, and what identifies a write, are the same as before. A pair that an earlier build has already merged keeps its warning.

**Test.** `TestHistogramsThatDifferOnlyInEmptyBucketsAreNotDisputed`.

**Cost.** Both are decoded if their bytes differ.
