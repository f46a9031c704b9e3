# A rebuild revived a given-up history beside a member that ran on

**Found by** a review of [the previous fix](last-manager-missed-a-recovery.md), in the emulator.

**How it showed.** Two members lose power and the third is cut off. `recover` goes on with new nodes, while one manager is away. Those nodes go down, and the managers are rebuilt from that one. The first members served the old history unasked.

**Cause.** Any member that had run on counted as proof that there had been no recovery. But to the managers a node behind a cut is a dead one.

**Fix.** Where the lost managers could have decided alone, a partition goes on only if its primary and all its members still run in the boots that its configuration names (`Census.servesAnyway`). Such a partition serves with no manager at all, so the rebuild brings nothing back. Any other waits for `recover`.

**Not chosen.** Making those wait too would stop every healthy partition and prevent nothing: members that all ran on through a `recover` behind a cut serve the old history before any rebuild. The dry run warns of that.

**Cost.** If a node restarts while most managers' disks are lost, its partitions need `recover` after the rebuild. Two stories expected service there, and look just like the harmful run. They now lose two of four managers, and assert what they did: `RebuildTest.aNodeThatRebootsDuringItIsAskedAgain` and `RebuildBesideAnEmptyLearnerTest.norIsOneThatLostPowerBeforeItHeardOfThePartition`. Each class keeps its run with two of three as `ifMostManagersWereLostRecoverThenReturnsAllData`.

**Test.** `RebuildMemoryTest.norDoesOneBesideAMemberThatRanOnBehindACut`.
