# K26: a template's query does not wait for the group that it reads

Status: limit

**Why it is a limit.** No page waits for its annotations.

**Found by** a review of what the manual and the journal admit.

**How it showed.** While two groups caught up, a label that queried the other's series was empty.

**Cause.** Only expressions were searched for sources.

**Fix.** The words of labels that make a query now count too.

**What is left.** An annotation can still read a gap, since no page should wait for its text. A tenant with over 200,000 pairs of reader and source has the rest unlinked.

**Attempt.** With the words of annotations as sources, the marked test passed. But while the source's logs could not be read, a plain threshold on metrics paged nobody in the test's 30 minutes.

**Test.** `TestALabelWaitsForTheGroupThatItQueries`, and `TestBugAnAnnotationWaitsForTheGroupThatItQueries` for the rest.

**Cost.** Such a rule waits when its source does.
