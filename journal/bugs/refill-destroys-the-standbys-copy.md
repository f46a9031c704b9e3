# A change of primary during a refill destroyed the standby's copy

**Found by** a tester, on real processes. With the source lost, 100 of 100 writes that the standby had held were gone.

**Cause.** The old rows were erased on all replicas while the new copy was a file on one.

**Fix.** The copy is first logged into rows beside the old ones (`StagedCopy`). Only then does `Unpacking` erase those and load it, and any primary can finish that alone.

**Cost.** A full copy passes through the standby's log twice, and its replicas hold both copies of that partition for a while.

**Test.** `StandbyClaimsTest.aRefillSurvivesTheLossOfTheSourceAndOfThePrimary`, seen to fail without the fix.
