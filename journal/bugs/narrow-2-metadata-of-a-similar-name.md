# narrow-2: a narrowed reader saw the metadata of another team's metric with a similar name

Status: fixed

**Found by** a model that tested narrowed reads.

**How it showed.** A team with the gauge `orders_count` saw the name and help of another team's gauge `orders`.

**Cause.** Metadata is shown if the reader has a series of its family. Any suffix of any type counted as that.

**Fix.** Only the suffixes of the described type count (`metrics/query/metadata.go`). Metadata has no labels, so two teams' descriptions of one name and type still show to both, as the manual says.

**Test.** `TestASeriesShowsANarrowedReaderNoMetadataOfAMetricThatOnlyBeginsLikeIt`. The walk of all routes had sent `of_pod_04_count` as the only series of a family without a type, and now calls that a summary.
