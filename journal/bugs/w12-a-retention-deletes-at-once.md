# W12: a mistyped retention deleted nearly everything

Status: fixed

**Found by** a reading of the journal and the manual.

**How it showed.** `pail retention 1m`, typed for a month, removed the store's rows within seconds.

**Cause.** The command had no preview.

**Fix.** If a shorter rule would make stored rows expire, now or within an hour, the command says which, changes nothing and fails. `--apply` sets it.

**Test.** `TestARetentionThatRemovesStoredRowsNeedsApply`.

**Cost.** Scripts that shorten a retention need the flag. The count is an upper bound, since a block has only a filter of its tenants.

**The same slip elsewhere.** `pail delete --whole-tenant` took its tenant from `PAIL_TENANT`. It now needs the flag: `TestAWholeTenantIsNotChosenByTheEnvironment`.
