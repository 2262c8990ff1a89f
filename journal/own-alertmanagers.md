# An Alertmanager for each tenant

**The problem.** All tenants shared the nodes' `--alertmanager`. A platform team that moves from Mimir has one for each tenant. Sending is the most delicate part of the rules: receipts, holds and repeats are all kept by the place of an Alertmanager in a fixed list.

## Changing the list

| Option | Verdict |
|---|---|
| Let a runner's list change | Every method of the outbox would have to survive that. Not built |
| Replace the runner, as if its node had died | Chosen. A successor already restores and announces everything, and [the oracle](rule-oracle.md) has judged that path |

A successor trusts the receipts in the record, which would be another Alertmanager's. A late alert would then reach the new one only as an end, and page nobody. So the state names the setting that its receipts are from, and a runner with a later one forgets them.

The former Alertmanager is sent nothing more, and its alerts expire in 15 minutes. Ends would be tidier, but a new password or one more member is also a change, and there they would resolve what still fires.

Each of a tenant's own Alertmanagers has its own connections, and its own goroutine for overdue groups. In a test with 40 groups for each of three tenants, one that never answers delayed no other by a step of the test's clock.
Such an Alertmanager may be run by the tenant, so its redirects are not followed.

## Doubt

| Case | What a node does |
|---|---|
| It was paused during the change | It waits for its read of the policy, as requests do. The command waits out the same lease of 12 s |
| It cannot read the policy | It sends only the alerts that this Alertmanager has had, and after 5 minutes a `PailRuleBlind` that names nothing |
| A state names a later setting than its policy | It sends nothing. The rules say `undelivered` |
| The store was restored | The same, or the drill in the manual would page the tenants |

Sending nothing at all while the policy cannot be read was rejected: in an outage of the bucket every alert would expire, and none would say that Pail is blind. Making an exception for stores that have no such setting was rejected too, since the first setting is the one that moves alerts out of the shared Alertmanager. But then every store's new pages waited while that one object could not be read, so [the exception was made after all](bugs/routing-2-a-policy-that-is-lost-or-unread.md).

A removal leaves its time in the policy. That tells it from a policy that a repair has reset, or that an older command has written without the field.

## Silences

Pail stores none. A node passes each to the first member of the tenant's Alertmanager cluster that answers, with a matcher for `pail_tenant`. That is added in a tenant's own Alertmanager too, since nothing keeps the operator from giving two tenants one URL. A proxy for Alertmanager's whole API was rejected: its matchers can be negative or patterns, and a POST with an id replaces another's silence.

A tenant lists and ends only the silences that have its matcher and whose author ends in "(through Pail)", so it cannot lift the operator's silence of a noisy tenant. These requests get two of an Alertmanager's 16 connections. The parameters are in the URL, because the audit event keeps that. `make interop` tries all this on a real Alertmanager.

## What is left open

A node that cannot read the policy sends to the nodes' Alertmanager until it has read a store's first setting. A node of an earlier build of format 5 knows nothing of the setting.
