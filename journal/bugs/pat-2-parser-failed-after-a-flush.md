# PAT-2: a row with much metadata could pass `| logfmt` in the tail, and fail it in a block

Status: fixed

**Found by** reading the code. Who read it was not recorded.

**How it showed.** By reading, and then in the pipeline alone: a line failed with `TooManyLabelsErr` or not, by how much metadata came with it. It was not shown through a real flush.

**Cause.** The limit of 1,000 labels counted the stored ones too, and storage may give metadata that no stage asked for.

**Fix.** It counts only the labels that stages have made.

**Tests.** `TestMetadataThatNoStageReadsDoesNotFailAParser`.

**Cost.** A row may leave with 1,000 labels beside its stored ones.
