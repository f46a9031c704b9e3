# One early write left a restore's partitions closed for good

**Found by** a tester of the operator's tools, who wrote to the new cluster while `restore` was checking its files.

**Cause.** Only the last step of a restore opened a partition, and a restore cannot go on beside a partition that has been written to.

**Fix.** Steps for the backup `GIVING_UP` take over any restore, delete the rows that they name, and end with the partition as new. `restore` uses one when its closing meets a write. `restore --give-up` does the same for a restore that was interrupted. A store cannot list its groups, and the backup may be gone, so it takes a copy of each partition to learn the keys. If some partition is already open, all were loaded, and it opens the rest.

**Cost.** The previous release cannot apply a log in which a restore was given up.

**Tests.** `BackupHistoryTest.aWriteThatComesBeforeTheRestoreHasClosedItsPartitionLeavesNoneClosed` and `aHalfRestoredClusterIsNoBackupAndItsRestoreCanBeGivenUp`.
