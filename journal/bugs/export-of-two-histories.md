# An export printed rows from before and after a `recover`

**Found by** a tester of the operator's tools. The command exited with 0, and lacked writes that were acknowledged before it began.

**Cause.** It asked for each partition at or after an index, and a recovery uses indexes again. [The same bug of `backup`](backup-of-two-histories.md) had been fixed in `Saver` alone.

**Fix.** The check is now in `Fetcher`, which both use. `restore --give-up` also fetches by index, and is left: its next step is refused unless the partition has taken exactly the steps that it had seen.

**Cost.** Two more questions to the primary for a copy from another term. The first form asked for every copy, and a second tester showed that an export then failed without managers and a primary, where it used to finish from the backups. No test of ours covers that.

**Test.** `BackupHistoryTest.anExportDoesNotGoOnInTheHistoryOfARecovery`.
