# routing-2, routing-3: a lost policy sent a tenant's alerts to the shared Alertmanager, and an unread one stopped all pages

Status: fixed

**Found by** a model that tested [tenants' own Alertmanagers](../own-alertmanagers.md).

**The leak.** Only the states of a tenant's groups remembered that it had had its own. After a repair of the policy, a new group on a node that had seen none of those sent to the nodes' Alertmanager.
So did it if the policy was deleted, or put back from before the setting, or if an open node shut because the policy was damaged.

Each setting is now also a revocation, which `revoked` keeps apart from the policy. A repair carries the revocations over, and a node reads them when it starts. A setting that is revoked and missing, or replaced, is suspended as after a restore.
That needs no new object or format. It costs a store without credentials one more get for each start of a node.

**The silence.** A node whose copy was over 12 s old kept new alerts back, in every store. So a damaged policy, or gets of 6 s, stopped every new page of a store that had never used the feature, while its rules went on committing. Format 4 paged in both cases.

A node now keeps them back only if its copy gives some tenant its own. So the first setting in a store holds on a node only once that can read it, and until then the tenant's alerts go where they went before.
A second object that says "no settings" was rejected, since a slow bucket is as slow for that.

**Tests.** `TestALostSettingIsSuspendedOnEveryNode`, `TestANodeThatShutsForADamagedPolicyKeepsTheSettings` and `TestAnOldCopyHoldsAlertsBackOnlyWhereSomeTenantHasItsOwnAlertmanager`, which all failed before.
