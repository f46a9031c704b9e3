# An interrupted backup kept erased keys

**Found by** a tester of release 0.7, on real processes. Erased users' messages were in `incoming/` after two more finished backups.

**Cause.** A draft is named for the first partition of its batch, so later runs seldom overwrote it.

**Fix.** A backup that has committed deletes all drafts and broken copies, while it holds that directory's lock.

**Cost.** None.

**Test.** `DamagedBackupTest.aFinishedBackupLeavesNothingOfAnInterruptedOneInTransit`.
