# usage-2: a deleted password stayed for 30 days in the events of the searches for it

Status: fixed

**Found by** a model that tested usage and events, before any release.

**How it showed.** Someone searches for a leaked password, deletes its lines and lifts the deletion. The password was then still in `audit/queries/`, where every manager of the tenant could read it and nobody could delete it. The simulation's search of the bucket's bytes could not see it, since events are compressed.

**Cause.** An event had its query's text, or all of a request's parameters.

**Fix.** An event has the query's outline: each string is a `?`, but for a service's name, and comments are gone. A route without a language gives only its parameters' names, and a request that ran no read gives no text. Having a deletion scrub the events was rejected, since a tenant could then erase its own trail.

**What it costs.** An event no longer says which user's rows someone searched for. A number in a query and a trace's id in a path still stay.

**Test.** `TestNoEventHasAValueThatWasSearchedFor`, and `TestAnOutlineHasNoStringButAServicesName`.
