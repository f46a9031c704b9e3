# A call was dropped for a bad block, though a sound member was back

**Found by** exploration, with seeds 9700024303 and 9700024538 of 57424061.

**Cause.** Calls failed once the damage was ten seconds old, whatever the peers did. A primary hands over only at its next tick, so calls that had waited for a member were dropped in the milliseconds after its return.

**Fix.** For three seconds after a new configuration, a follower's answer or its word that it is whole, such calls are refused and sent again.

**Test.** `DamagedRowsTest.noCallIsDroppedOnceASoundMemberIsBack`, which fails without the fix.

**Beside it.** Seed 9700016702 had the managers raise an alarm about a damaged copy that no configuration named any more. They no longer do, and the node's own alarm stays. That has no test.

**Cost.** While peers come and go, a call that needs lost rows waits longer.
