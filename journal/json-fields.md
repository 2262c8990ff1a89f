# Fields of JSON, and counts by any name

## The problem

Queries with `| json` took 3.2 times as long as in VictoriaLogs, which takes lines apart as they come. A cold week's volume by a sender's own `level` read 510 MB, since the [lists of seconds](log-seconds.md) knew only the derived level.

A faster parser could not close the first gap. Decompressing the lines alone takes about 300 ns for each here, where a column of a field takes about 20.

## Counts by any name

The lists are now by kind. A kind is the values of the derived level, and of every other column of metadata that leaves the row group at most 32 kinds. A sender's level adds no kind, so it costs no bytes. An id fails after 33 rows.
A count by a name that is not listed, or that is shared metadata, reads rows as before.

## Where the fields are kept

| Design | For | Against |
|---|---|---|
| Parquet columns | SQL sees them | A column must be added before its row group is encoded. They share the 64 columns with metadata, and every reader of all metadata must leave them out |
| Columns in memory, made by the first query | No stored bytes | The first query of each field is as slow as before, and so is every cold one |
| **Bytes beside each row group's filters** | Merges copy them as they do filters. The Parquet schema is unchanged | A query fetches all the fields of a row group, in a round trip of its own |

Only the last was built. Merges and purges make the fields, and a flush only notes that a row group has JSON. So a merge that copies row groups decodes just those, once, and the fleet's lines, which are not JSON, cost nothing more.
The price is that the last minutes are parsed by each query.

A field is left out if its distinct values take over 16 bytes for each row that has it. That keeps statuses, durations, users, addresses and fixed messages, and drops ids, times and messages with numbers in them.

## Why the answers are the same

The fields are what the `json` stage itself returns for the line, so duplicate keys, escapes, nesting and the spelling of numbers need no second implementation. A line on which it fails is marked, and goes the plain way, as does a row that may have a copy.
One that is no object at all goes without its text, since the stage then fails in just the same way. Otherwise one stack trace would make a query decompress its whole row group.

A parser never replaces a stored label. So a scan hands the fields over as metadata that any stored pair overrides, and the query runs without its parser. That holds only if the query reads labels by name, reads none that ends in `_extracted`, and has only line filters before `json`.
Any other query parses. So do `json` with parameters, `logfmt`, and any query that may meet a standing deletion. A search returns whole rows, so it uses the fields only to leave out those that fail its filters.

`TestStoredFieldsGiveTheAnswersOfParsing` compares merged stores of random sizes with a tail that parses every line.

## Measured

MEASURED
