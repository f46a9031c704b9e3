# Two damaged copies made no whole one

**Found by** a tester, on real processes, after bad blocks had been confined.

**How it showed.** With one damaged state left, overwrites of one key filled another node's disk to its last byte, and the node stayed down.

**Cause.** A copy comes from one source, which must read all its rows. A replica keeps every entry until its copy arrives, and here none ever does.

**Fix.** At first only in part. [Parity](../parity.md) mends single sectors, so it then took worse damage, or files of an earlier release, on every replica. Overwrites now stop at half of the reserve, and the tester's script passes. Having such a replica start its log anew was tried and undone: the check of retention rightly objects when an intact disk gives up acknowledged entries. 

Now the primary [fetches its lost rows](../mending-from-a-damaged-peer.md) from the other's shelved state. An unreadable sector also fails only its own blocks, where a merge or a copy had taken 192 KiB around it for bad.

**Tests.** `DamagedRowsTest.soDoTwoWhoseParityIsOfNoHelp`, which was expected to fail, and `andTwoThatAreDamagedInTheRowsOfOneKey`.

**Not fixed.** If some rows are on no replica, there is still no copy.
