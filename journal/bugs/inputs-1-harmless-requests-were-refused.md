# inputs-1, inputs-2: Thanos's query frontend and Jaeger's page got 400

Status: fixed

**Found by** a model that tested the lists of parameters and headers, which caused it.

**How it showed.** Thanos's query frontend adds `Thanos-Tenant: default-tenant` to a request that names no tenant, so all its queries were refused. So was a reload of Jaeger's search page once its results had been shown as a graph, since that sends `view=ddg`. Both worked under 9c8b5b76.

**Cause.** The lists came from the APIs' documents, which do not say what clients add.

**Fix.** A tenant's header of another system is taken if it names that system's default. Jaeger's API takes what its page keeps in the address.

**Test.** `TestAnotherSystemsTenantHeaderIsRefusedUnlessItNamesThatOnesDefault`, and the search of Jaeger's page in internal/node/testdata/grafana.txt. Neither client was run: what they send was read in their sources.
