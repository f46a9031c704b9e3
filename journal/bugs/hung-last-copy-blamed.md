# The check of P4 blames a partition that has no whole copy in reach

**Found by** exploration: seed 990303259 on `caf7ae77`. Its shrunk scenario fails on `a3092c1f` too.

**How it showed.** With two replicas, one member came back with a damaged state. The emulator kept dropping its copy, and then the other member's disk hung for good. No primary committed, and the managers said that no copy in reach has the state.

**Cause.** By the trace the managers are right: the one member has only a log, and the learner nothing. We did not find why the check still counts a replica as intact.

**Not fixed.** An excuse without that cause could hide real waits.

**Test.** `OpenScenariosTest.aPartitionWhoseOnlyWholeCopyHangsIsNotBlamed` is expected to fail.
