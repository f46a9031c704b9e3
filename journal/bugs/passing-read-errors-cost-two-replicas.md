# Read errors that passed cost two sound replicas

**Found by** a tester, on real processes, after bad blocks had been confined.

**How it showed.** After ten seconds of EIO on all nodes the primary was killed, and the partition waited for `recover`.

**Cause.** Five seconds of errors counted as damage, so both backups shelved their states and reported themselves lost, for a primary that could give no copy.

**Fix.** Only a wrong checksum shelves a state. One that cannot be read stays a member, and stands still while a copy arrives. It goes on if the error passes, if it becomes the primary, or if no copy comes.

**Tests.** `DamagedRowsTest.backupsWhoseErrorsHavePassedCanTakeOverAtOnce`, which fails without the fix.

**Cost.** None.
