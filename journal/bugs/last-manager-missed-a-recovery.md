# The last manager had missed a `recover`, and revived what was given up

**Found by** a review of what [the rule for witnesses](../one-rule-for-witnesses.md) had left.

**How it showed.** In the emulator, a partition was recovered onto other nodes while one manager was away. The other managers then lost their disks, and the rebuild wrote those nodes off. The first members served the given-up history with no `recover`.

**Cause.** Any manager's memory counted as proof that there had been no later recovery.

**Fix.** That also takes an answer from every node that the manager knows (`Census.knowsEveryRecovery`).

**Cost.** After a write-off in a rebuild, `recover` is needed for all partitions and not only for that node's.

**What is left.** Nodes that joined after that manager left, and are all down, are known to nobody who answers. The dry run lists the nodes for the operator to check.

**Test.** `RebuildMemoryTest.aManagerThatMissedARecoveryDoesNotReviveWhatWasGivenUp`.
