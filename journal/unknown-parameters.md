# Parameters and headers that Pail does not know

## The problem

A gateway's `X-Prom-Label-Policy`, and the conditions of Tempo's first form of a search, were passed over, so the answers showed too much.
The documents of the four APIs, and what is known of their relatives, have more of the kind:

| API | Was passed over | Now |
|---|---|---|
| Prometheus | `max_series`, `max_samples_read`, `max_query_duration`, `cost` | refused |
| Thanos, VictoriaMetrics and proxies | `dedup=false`, `storeMatch[]`, `extra_label`, `extra_filters[]`, `namespace` | refused |
| Loki | `regexp`, `shards`, `X-Loki-Query-Limits` | refused |
| Loki | `since` on a tail | obeyed |
| Tempo | a tag as a parameter, `mode`, `blockStart`, `blockEnd` | refused |
| Tempo | `query` in place of `q`, on a search or a tag's values | obeyed |
| Jaeger | `service` on dependencies | obeyed |
| Jaeger | `offset`, and one version's conditions on the other's routes | refused |
| Jaeger, Thanos, VictoriaLogs | their headers for the tenant | refused, unless the request or its credential also names one in Pail's way |

Prometheus's document was read in full. Those of Loki, Tempo and Jaeger could be read only in excerpts, so some of these, and what Grafana sends, are from memory.

## The options

| Option | Why not, or why |
|---|---|
| Refuse a list of known names | It misses the next release's parameters, a relative's, and every typing error |
| Warn of unknown names | The answer is still wrong, and Tempo's and Jaeger's replies have no place for a warning |
| A list for each route | Clients send one set of parameters to many routes, such as `step` and `direction` with an instant query. The original servers pass over those too |
| A list for each API, and all else refused | Chosen |

A parameter without a value asks for nothing, and forms send many of those. Each list also has the names that clients send and that ask for what Pail does anyway, such as `dedup=true`.
`stats` and `exemplars` would only add to an answer. The manual says that Pail gives neither, and Prometheus's and Grafana's pages send them, so they are taken.

Headers go the other way, by a list of those to refuse, since every proxy adds its own. Writes are not checked, because a sender drops what is refused.
The routes of rules obey all that Prometheus documents, and take other names, since Grafana sends its own there.
