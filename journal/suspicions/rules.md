# Suspicions about rules

**A tenant's slow groups delay its quick alerts.** They do, as docs/rules.md says, but nothing is lost. With 40 groups of 50 s each on a node of 96 MiB,
an alert that held for one evaluation of a quick group was sent 42 s late, with its own time (`TestAQuickGroupBehindItsTenantsSlowOnesLosesNoAlert`).

**The tests' store can hang beside the scheduler.** It could, and only on the made-up clock: a scan kept its core while it waited for the store's lock, whose holder waited for a core.
`TestAScanDoesNotKeepItsCoreWhileItWaitsForTheStore` hung until its timeout. A scan now gives its core back first.
