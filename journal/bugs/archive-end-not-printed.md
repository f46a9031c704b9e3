# `backup --archive` did not always print its end

**Found by** a tester of the operator's tools, who sent it SIGTERM, and by following a lead about full disks.

**Cause.** Nothing ran at a signal. A failed sync left by another path than the archive's other failures. Files of failed runs were deleted only after a success, so they could keep a disk full.

**Fix.** A signal stops the syncing and prints the usual last line. A failed sync is reported with the end, and exits with 1. A run first deletes what belongs neither to the finished backup nor to itself.

**Test.** `BackupHistoryTest.anArchiveThatIsTerminatedPrintsItsEnd`. The full disk was tried by hand only.
