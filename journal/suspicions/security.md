# Suspicions about security and memory

- **One tenant's recording rules fill the tails for all.** That was RES-2. `TestATenantThatMustWriteLessRecordsLaterAndStillAlerts` passes.
- **One tenant's groups take all connections to an Alertmanager.** A tenant has half of them at most. `TestOneTenantsGroupsDoNotHoldUpAnothersAlert` passes.
- **One tenant takes the whole budget for stamps.** It may have as much waiting as it leaves free. `TestWritesDoNotPileUpBehindASlowBucket` passes.
- **A flood closes a new client or peer before it has shown who it is.** `TestClientsAndPeersGetInDuringAFloodOfStrangers` covers that, and docs/security.md says what rate of flood still can. The flood that kept a peer waiting was SEC-27.
- **An error shows a tenant the bucket's address.** It does: with the stand-in stopped, `/api/v1/rules` answered with its URL. The error held no credential, and no document calls the address a secret, so it was left.
- **A drain loses or repeats a buffered write.** 40 runs of the simulation drained one of three ingesters amid strict writes, while it lacked the bucket, its commit records or its peers, or while a peer lacked the bucket too.
  All 433 acknowledged lines, with and without timestamps, were read once.

These became bugs: names that share a place in the series limit (SEC-24), replies to peers in no account (SEC-22), a query overtaken while it waits for memory (SEC-23),
shards that nobody merges (SEC-25), and calls for a proof without a bound (SEC-26).
