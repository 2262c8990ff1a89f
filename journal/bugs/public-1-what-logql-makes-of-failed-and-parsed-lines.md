# public-1, public-2, public-3: LogQL passes failed lines through typed filters, cannot count them, and misnames parsed fields

Status: fixed

**Found by** a model that rebuilt the public reports of similar databases.

**How it showed.** `| json | status >= 500` also returned each line of a stack trace. Its count got 400, so a rule with it did not fire. `| json | __error__="JSONParserErr"` could not be counted. `detected_fields` for a query with parsers, as Logs Drilldown sends it, said that each field needs no parser.

**Cause.** A typed filter passed a failed row before it looked at the label. Only a grouping by `__error__` allowed failed rows in a count. The detection took what the query had parsed for stored metadata.

**Fix.** A typed filter tests the label all the same, and the first error is kept. `ip()` does too, though Loki's is said to keep failed lines: the manual has one rule for all such filters. A filter that only failed rows pass allows them to be counted. The detection begins from the stream's labels and the metadata.

**Tests.** filters.test in internal/logs/logql/testdata, and grafana.txt in internal/node/testdata.

**Cost.** None.
