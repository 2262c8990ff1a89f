# K34, W66, W67: a tenant's admin sees all tenants, and the scraper's secret can delete

Status: fixed

**Found by** a model that read the manual against the promises.

**How it showed.** A tenant needed `admin` to delete its rows or see its usage. That also showed it every tenant's name and load, and the node's profiles. The secret that scraped `/metrics` could delete.

**Cause.** One right served a tenant, a scraper and the operator.

**Fix.** `manage` has all that a tenant needs, and shows no other. `monitor` has `/metrics` and `/api/v1/cluster`, and nothing else. `admin` has both and the profiles, as before.

**Test.** internal/node: `TestATenantsManagerSeesNoOtherTenantAndAScraperChangesNothing`.

**Cost.** Credentials with `admin` keep all their rights, so those of tenants and scrapers must be replaced. A node of 872a33df does not know a credential with a new right, so that comes after the upgrade.
