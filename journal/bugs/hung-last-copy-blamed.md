# The check of P4 blames a partition that has no whole copy in reach

**Found by** exploration: seed 990303259 on `caf7ae77`. Its shrunk scenario fails on `a3092c1f` too.

**How it showed.** With two replicas, one member came back with a damaged state. The emulator kept dropping its copy, and then the other member's disk hung for good. No primary committed, and the managers said that no copy in reach has the state.

**Cause.** By the trace the managers are right: the one member has only a log, and the learner nothing. That member loaded its state, which the check saw, and found the damage only when it first read it. Its log was sound, so nothing was reset, and no event tells the check that the state is gone.

**Not fixed.** `Replica.onDamaged` should tell the observer, and the check should then doubt that copy.

**Test.** `OpenScenariosTest.aPartitionWhoseOnlyWholeCopyHangsIsNotBlamed` showed it in one seed of 60. With the [store of runs](../store-of-runs.md) none of 2,600 does, so the test passes, though the check is unchanged.
