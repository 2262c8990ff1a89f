# public-7: `/api/v1/rules` passes over `match[]`

Status: fixed

**Found by** a model that read other projects' public reports.

**How it showed.** `match[]={team="search"}` gave every rule, and so did `group_limit=1`.

**Cause.** The route knew only the parameters of Prometheus 2.

**Fix.** It obeys all that Prometheus 3 documents, and refuses a bad value by the parameter's name. Prometheus documents none for `/api/v1/alerts`.

**Test.** `TestRulesAreFilteredAsPrometheusFiltersThem`, `TestPagesOfRulesCountOnlyTheGroupsThatAreShown` and `TestABadParameterOfRulesIsRefusedByName`.

**Cost.** None.
