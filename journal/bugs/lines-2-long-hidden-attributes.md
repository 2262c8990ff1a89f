# lines-2: a write with long attributes of a field's name counts twice across the upgrade

Status: partly fixed

**Found by** a model that tested the fixes of logs and traces.

**How it showed.** 2,000 records with `flags` set lay under a resource whose attribute `flags` had 600 bytes. Retried across the upgrade from 872a33df they counted 4,000, and the next service's lines doubled too.

**Cause.** The fix of [clients-1](clients-1-a-field-hides-an-attribute.md) divided a group whose added pairs passed 1 MiB, and gave it and all later groups new ids.

**Fix.** A group is divided only at the 2.5 MiB that a reader takes, and no other group's id changes.

**Test.** `TestExtrasChangeOnlyTheSerialOfAGroupThatCannotHoldThem` in internal/logs.

**Cost.** Such a group can be twice as large as any other.

**What is left.** A group that must be divided still counts twice if it is retried across that upgrade. It takes over 1.2 kB of such attributes in each of 2,048 lines. Larger groups would need a new format. `TestBugAGroupKeepsItsSerialHoweverLongItsExtras` shows it.
