# A backup could hold half of a restore

**Found by** following a tester's lead.

**Cause.** A backup refused a closed partition only when it began. A copy taken later, or an archive that ended between two steps, held some of the rows, and a restore opened that as if it were all.

**Fix.** `backup` and `export` look at the stage in each copy. `restore` refuses a backup, or a time, at which a partition was being restored.

**Test.** `BackupHistoryTest.aHalfRestoredClusterIsNoBackupAndItsRestoreCanBeGivenUp`.
