# operator-16, outside-4: unfinished uploads kept deleted rows after a wait

Status: fixed

**Found by** a model that tested the operator's tools, and one that tested other stores.

**How it showed.** The rows were in `.incoming/` of a directory, or in `probes/parts/` on Google's store.

**Cause.** Both were removed only after six hours, and the survey looked at neither.

**Fix.** A writer keeps its draft locked, so a dead one's is removed by the next survey or start. A part is garbage once its lane is done with its block, and the survey waits for such parts.

**Test.** `TestListingThePartsOfADirectoryRemovesOnlyTheDraftsOfTheDead` and `TestThePartsOfAnUploadGoOnceItsBlockIsJudged`.

**Cost.** One more listing for each survey. The drafts of earlier builds have no lock, and still wait for six hours. S3's and Azure's unfinished uploads are no objects, and are not covered.
