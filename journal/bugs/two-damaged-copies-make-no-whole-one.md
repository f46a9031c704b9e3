# Two damaged copies make no whole one (open)

**Found by** a tester, on real processes, after bad blocks had been confined.

**How it showed.** With one damaged state left, overwrites of one key filled another node's disk to its last byte, and the node stayed down.

**Cause.** A copy comes from one source, which must read all its rows. A replica keeps every entry until its copy arrives, and here none ever does.

**Fix.** Only in part. [Parity](../parity.md) mends single sectors, so it now takes worse damage, or files of an earlier release, on every replica. Overwrites now stop at half of the reserve, and the tester's script passes. Having such a replica start its log anew was tried and undone: the check of retention rightly objects when an intact disk gives up acknowledged entries. A full fix would fetch the damaged range from another replica's shelved state.

**Tests.** `DamagedRowsTest.soDoTwoWhoseParityIsOfNoHelp`, expected to fail.

**Cost.** None.
