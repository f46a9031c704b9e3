# The check of P4 blames a partition that has no whole copy in reach

**Found by** exploration: seed 990303259 on `caf7ae77`. Its shrunk scenario fails on `a3092c1f` too.

**How it showed.** With two replicas, one member came back with a damaged state. The emulator kept dropping its copy, and then the other member's disk hung for good. No primary committed, and the managers said that no copy in reach has the state.

**Cause.** By the trace the managers are right: the one member has only a log, and the learner nothing. That member loaded its state, which the check saw, and found the damage only when it first read it. Its log was sound, so nothing was reset, and no event tells the check that the state is gone.

**Gone with its cause.** The [store of runs](../store-of-runs.md) keeps a damaged state until a copy replaces it. Until the node restarts, the check does not count on it, since its alarm counts as a harm to the disk. After a restart the state is loaded again and serves, so the check is right to count on it.

We had meant to have `Replica.onDamaged` tell the check. A story written to need that passed without it, at 15 moments after a kill and after a power loss. So the check gained no excuse.

**Tests.** `StoreFaultsTest.theCheckOfP4CountsOnADamagedStateOnlyIfItCanServe`, whose damage is one spoilt read. `OpenScenariosTest.aPartitionWhoseOnlyWholeCopyHangsIsNotBlamed` flips a stored bit. It showed the bug in one seed of 60, and since the new store in none of 2,600.
