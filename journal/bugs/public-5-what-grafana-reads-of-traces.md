# public-5, public-6: a long trace fails a search in Grafana, and compare() has no totals

Status: fixed

**Found by** a model that rebuilt the public reports of similar databases.

**How it showed.** A trace of 60 days had a `durationMs` that does not fit the 32 bits into which Grafana is reported to read it. `compare()` lacked the series `baseline_total` and `selection_total`, which Tempo is reported to add for each attribute. No Grafana or Tempo was run.

**Fix.** The duration stops at 2^32 - 1, and each side of an attribute has the total of all its values, also of those that are not shown.

**Tests.** grafana.txt in internal/node/testdata, and metrics.test in internal/api/tempo/testdata.

**Cost.** Two more series for each attribute.
