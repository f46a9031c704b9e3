# A new backup jammed a cluster of e2c9c0e7

**Found by** a tester, on real processes. `restore` closed the partitions, and then failed at every run.

**Cause.** At feature level 2 a partition notes where its senders' terms ended. The restore sent those rows, whose format e2c9c0e7 refuses.

**Fix.** It leaves them out. They mean nothing in another cluster, where they were emptied anyway.

**Tests.** Every restore of `MovingDataTest` checks the format of its marks, and 16 cases failed before. `commands/new-backup-jams-a-cluster-of-the-last-release`.
