# A backup deleted the files that a restore was reading

**Found by** a tester of the operator's tools. The restore failed with its partitions closed, and could never end.

**Cause.** Only writers locked the directory.

**Fix.** A restore or replay holds a shared lock on the manifest, and a backup needs it exclusively. A lock file of its own would be missing from older backups, and could not be made on a read-only medium. Generations made by `cp -al` share the manifest, so each directory locks another byte. A restore that was killed holds no lock; if its backup is then replaced, it can be [given up](restore-that-cannot-end.md).

**Cost.** A backup fails while its directory is being restored from.

**Test.** `BackupHistoryTest.aBackupThatIsBeingReadIsNotReplaced`.
