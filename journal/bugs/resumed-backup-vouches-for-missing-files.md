# A resumed backup vouched for files that were gone

**Found by** a tester, on real processes. A saved partition was deleted, `backup --archive --resume` exited with 0, and nothing could be restored.

**Cause.** Resuming an archive never looked at the saved partitions.

**Fix.** It checks the last saved state of each, and saves a bad one again, as after a gap. Failing would have left a supervisor without a backup, and a new backup would have deleted the archive.

**Cost.** Each resumption reads all saved partitions.

**Test.** `BackupClaimsTest.aResumedOneSavesAgainWhatIsMissingOrDamaged`.
