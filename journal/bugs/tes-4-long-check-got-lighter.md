# TES-4: the long check got lighter after 12 minutes

Status: fixed

After 1,200 books, new tenants took over every 200, because a read of a tenant with much data costs more. So no tenant's data grew old or large under faults.

The same three tenants now write for the whole run, as they did at first. `TestTheSameTenantsWriteHoweverLongTheRun` shows it.
A long run needs more CPU towards its end. [docs/promises.md](../../docs/promises.md) says which runs have been made with this load.
