# `status` counted partitions that a restore had closed as serving

**Found by** a tester of the operator's tools, who killed a `restore`. No call was answered, and `status` was green.

**Cause.** Only the partition's worker knew of the restore.

**Fix.** The worker tells the loop as it applies entries, and nodes report those partitions. `status` takes them off its count and names the two commands that end the wait. They are not reported as "not serving", since `cluster up` and `cluster restart` must still end on such a cluster.

**Test.** `BackupHistoryTest.aHalfRestoredClusterIsNoBackupAndItsRestoreCanBeGivenUp`.
