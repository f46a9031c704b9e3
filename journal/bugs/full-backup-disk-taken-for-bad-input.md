# A full backup disk exited with 2

**Found by** a tester of the operator's tools. The manual gives 2 to bad usage, and a script may not try again after that.

**Cause.** Every I/O error counted as bad input.

**Fix.** `backup`, `restore` and `export` exit with 1 on an I/O error, unless a path is missing, forbidden or in the way.

**Test.** `BackupHistoryTest.aDiskThatTakesNoMoreIsAFailureAndLeavesTheLastBackup`.
