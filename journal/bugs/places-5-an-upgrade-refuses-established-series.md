# places-5: in a rolling upgrade, series that were just accepted are refused as new

Status: fixed

**Found by** a model that tested the fix of [K7](k7-established-series-are-refused-as-new.md). 872a33df has it too.

**How it shows.** Three nodes of 872a33df were replaced one at a time, while four tenants reached their limit of 120. Some got 121 or 122 series. Then 8 writes of accepted series lost a row or two each, and 66 in a second run.
A rolling restart of 872a33df alone had 163 such writes, and 20 faults with only this build had none. Three later upgrades passed the limit by up to 2, and lost no row. Which build had refused was not found out.

**Cause.** At a change of keeper, two nodes judge for a moment. One of 872a33df gives a place in memory, and tells the bucket up to 30 s later. The other has listed the stored series once, and may have done so before that.

**Attempt.** The keeper listed the stored series anew for each write that would lose one, and the marked test passed. But a tenant at its limit was then listed 60 times in a minute, and each write waited for that, which is [places-1](places-1-an-upgrade-listed-again-and-again.md) again.
Nor can any change to this build stop one judge of 872a33df from refusing what another has given.

**Fix.** [Format 5](../format-version.md#format-5) is raised with all older nodes stopped, so no such judge runs beside this build. Its marked test went with the code for it.

**Test.** `TestNewNodesWriteNothingWhileOldOnesRunAndThenShutThemOut` in internal/store/migrate.
