# windows-1: a stamp was swept while its rows were still shown

Status: fixed

**Found by** a model that tested the fixes to repair and retention.

**How it showed.** A keyed log write without timestamps was retried for longer than the retention and two hours, and then counted twice.

**Cause.** A stamp went by its own date. But a block outlasts the retention by up to a quarter, and each retry is kept from its own arrival.

**Fix.** It also stays while a live block of logs has lines within four hours of its date.

**Test.** `TestAStampStaysWhileABlockMayHaveItsRows`.

**Cost.** Stamps stay about a quarter of the retention longer, or for as long as old lines of their time keep coming.

**Limit.** A retry that comes after its rows have expired is kept anew. If the stamp is swept before that retry is flushed, a further one counts beside it.
