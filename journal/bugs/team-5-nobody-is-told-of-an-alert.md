# team-5: nothing says that no node has an Alertmanager

Status: fixed

**Found by** a model that tried Pail as a small team would.

**How it showed.** A rule that fired was loaded on a node without `--alertmanager`. Loading and the rule's status both said `ok`, and nobody was told.

**Cause.** Only the choice of a group's node looked at which members have an Alertmanager.

**Fix.** If there are query nodes and none has one, loading warns, and each alerting rule in `/api/v1/rules` has the field `undelivered`. Its `health` stays `ok`, since it is evaluated, and some users only read `ALERTS`.

**Test.** `TestANodeWithoutAnAlertmanagerSaysThatNobodyIsTold` and `TestAlertsAreUndeliveredOnlyIfNoQueryNodeHasAnAlertmanager`.

**Cost.** `pail rules load` also reads the catalog. Before the store's first query node has started, it has nothing to warn of.
