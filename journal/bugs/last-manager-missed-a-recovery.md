# The last manager had missed a `recover`, and revived what was given up

**Found by** a review of what [the rule for witnesses](../one-rule-for-witnesses.md) had left.

**How it showed.** In the emulator, a partition was recovered onto other nodes while one manager was away. The other managers then lost their disks, and the rebuild wrote those nodes off. The first members served the given-up history with no `recover`.

**Cause.** Any manager's memory counted as proof that there had been no later recovery.

**Fix.** That also takes an answer from every node that the manager knows (`Census.knowsEveryRecovery`).

**Cost.** After a write-off in a rebuild, `recover` is needed for all partitions and not only for that node's.

**Nodes that nobody knows.** Those that joined after that manager left, and are all down, cannot be waited for. So if the missing managers are a majority, a partition goes on unasked only if one of its members has run on. That costs a `recover` when most managers lose their disks and the nodes restart too, which looks just the same. Making every partition wait was rejected: it would stop members that still serve, and one that ran on can have missed a recovery only if that was run while it was cut off, against the command's advice. That exception was [too wide](rebuild-revives-a-history-beside-a-cut-member.md).

**Test.** `RebuildMemoryTest.aManagerThatMissedARecoveryDoesNotReviveWhatWasGivenUp` and `norDoesOneThatHasMissedThoseNodesToo`.
