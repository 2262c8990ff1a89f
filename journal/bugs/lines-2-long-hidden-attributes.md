# lines-2: a write with long attributes of a field's name counts twice across the upgrade

Status: fixed

**Found by** a model that tested the fixes of logs and traces.

**How it showed.** 2,000 records with `flags` set lay under a resource whose attribute `flags` had 600 bytes. Retried across the upgrade from 872a33df they counted 4,000, and the next service's lines doubled too.

**Cause.** The fix of [clients-1](clients-1-a-field-hides-an-attribute.md) divided a group whose added pairs passed 1 MiB, and gave it and all later groups new ids.

**Fix.** A group is never divided, so no id changes. If its added pairs pass the 2.5 MiB that a reader takes, those that come from the resource or the scope, or that every row has, are stored once for the group.
A first fix had only raised the size at which a group was divided.

**Test.** `TestAGroupKeepsItsSerialHoweverLongItsExtras`, `TestALongAttributeOfTheResourceIsKeptInOneGroup` and `TestAWriteIsToldOfTheAttributesThatItsGroupCannotHold` in internal/logs.

**Cost.** In such a group, a record without the field shows the resource's attribute under both names.
Records' own attributes can still pass that size, if they differ and each record also has two other names that clash. The lines are then stored without the attributes that do not fit, as 872a33df did, and the reply says so.
