# Narrowing a read to a selector

A team's credential may read `{team="web"}`. The same graph was asked a moment ago by someone who may read everything, and a shard has kept its result.
A trace has a root in another team's service. A block's directory lists every service without reading a row. Each of these could show what the team must not see.

## The design

| Step | Where |
|---|---|
| Decide | `api/narrowing.go` joins the credential's union of selectors with the header's. A route that was not registered with `HandleQuery` refuses the request |
| Carry | `signal.Query.Only` has a narrowing for each tenant, and the session puts it into every scan. A node that delegates a read sends the request itself, and the other decides again |
| Obey | The shard compiles it into `signal.View.Only`, and each signal applies it where it reads rows. Nothing above that knows of it, so joins, structural TraceQL and a trace's root need no code |
| Keep apart | A shard's kept results and a node's held graphs have the narrowing in their keys. Sheets and blocks' caches hold stored rows, and so are shared |

One selector becomes more matchers of the scan, and keeps all indexes and shortcuts. So does a union that lists values of one label.
Any other union makes metrics give plain series and logs give whole stream labels, and tests each. Spans are judged by their resource, once for each that a chunk or a row group has.

Metadata has no labels to judge. Under Prometheus's rule `{team="web"}` would hide all of it, and `{team!="pay"}` would show the names of the other team's metrics.
So it is the one thing that is narrowed at the node that was asked, by the names and jobs of the series that the reader can see.

## What lost

None of these was built.

| Option | Why not |
|---|---|
| Add matchers to the query's text, as proxies do | A union has no such form. Listings, `info`, a trace by its id and every new route would each need their own rewriting |
| Treat it as a deletion of the other rows | That turns off every shortcut, and kept results too. Deletions of traces take whole ones |
| Judge spans by their own attributes too | One service could then show or hide single spans by what it logs, and every attribute column would have to be read |
| Leave a tenant whole that the header does not name, as Grafana's products do | A misspelt tenant would then show everything. It gets 403 |
| Choose one reading of `+` in the header | Encoders differ, and the wrong reading of `{team!="top+secret"}` shows more. A selector with two valid readings is refused |

## What it costs

Two nodes and their client on 3 cores of a busy machine, a directory as the bucket, and about 12 minutes of the demo's fleet at a scale of 0.003. These are medians of 9 requests, in milliseconds, in one run.
"By hand" has the same matcher in the query and no narrowing. Every narrowed answer was equal to that one, once the sender had stopped.

| Query | Whole tenant | One namespace by hand | Narrowed to it | Two by hand | Narrowed to two, at first | The same, with their values joined |
|---|---|---|---|---|---|---|
| a rate of histograms | 2.4 | 1.6 | 1.5 | 1.5 | 6.7 | 1.4 |
| the names of metrics | 8.1 | 3.1 | 2.9 | 4.6 | 73 | 3.1 |
| a count of lines | 23 | 7.1 | 6.9 | 9.2 | 11 | 5.0 |
| a rate of spans | 29 | 19 | 28 | 20 | 30 | 31 |

The last column is from a second run, after a restart, in which "two by hand" took 1.4, 3.1, 4.9 and 19. A union over different labels still costs what the column before it shows, but a listing of metrics now asks for each selector in turn.
Listing the services takes 6 to 11 ms in place of 1.4, since the names come from rows. No index of spans is used for the selector, so a narrowed read of spans costs about what one of the whole tenant does.

A read that is not narrowed gains a look at one header and a few tests for nil. The commits before and after were timed by turns, three times:

| Benchmark | Before | After |
|---|---|---|
| a rate of a million spans, in s | 1.62, 1.50, 1.61 | 1.57, 1.51, 1.82 |
| its allocations, in thousands | 1,014 | 1,014 |
| all lines of a block of logs, in ms | 158, 172, 237 | 147, 174, 228 |

Those of logs do not pass through the narrowing's hook, and so only show how much runs differ. Metrics were not timed.

## How it is tested

`internal/node/narrowed_test.go` asks every registered route as four narrowed readers, of a store with all rows and of one that was sent only the reader's. It does so in tails, in blocks with retries and deletions, and after merges, also through a node that delegates.
A reader of all rows asks first each time. With the narrowing taken out of the key of kept results, the test failed at once.

## What went wrong

- The test first took `target_info` to have `service_name`, which OTLP's translation leaves out of it. A selector on that label therefore hides it, and one on `job` does not.
- The first runs on real nodes gave unequal counts of lines and spans. They were equal once the sender had stopped, so it was probably behind, and still writing into the span that was asked for.
  A later check met this for spans too: the last point of a TraceQL graph is of a whole step, and so reaches past the query's end. Graphs that ended on a step, before the last acknowledged write, were equal.

## A check by someone else

Three nodes took 48 pods' rows of all signals for over 20 minutes of their time: about 3,300 lines and 960 spans a second, and 7,700 series. A fourth held only each reader's rows.
The readers were a credential, a person in one group, a person in several, and a header. Three of them chose by pod, which a block folds into one stream.
Each asked 190 questions with strong reads while the sender went on. All answers were equal, in one round with nodes killed and paused and in one after all had restarted. So was a streamed remote read of everything.
It found [two](bugs/narrow-1-a-dotted-name-hid-only-spans.md) [leaks](bugs/narrow-2-metadata-of-a-similar-name.md), neither of which needs large data.

A sign-in worked with `oidc-provider` 9, which is not ours. It gave no refresh token, since it wants `prompt=consent` beside `offline_access`, which Pail did not send. It does now, as section 11 of OpenID Connect Core 1.0 demands; that has not been tried with the same issuer again.
