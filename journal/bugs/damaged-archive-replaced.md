# backup replaced a damaged archive that was the only copy

**Found by** a reading of the code.

**Showed as** a test in which `backup` exited with 0 and deleted a damaged archive, without knowing whether the cluster had its entries.

**Cause.** If the archive did not open, only the saved partitions were compared with the cluster.

**Fix.** Nobody can tell how far it reaches, so `backup` refuses. A supervisor's `backup` then fails until the directory is moved aside.

**Tests.** `BackupHistoryTest.aDamagedArchiveIsNotReplaced`. A first version emptied the cluster, and so passed without the fix.
