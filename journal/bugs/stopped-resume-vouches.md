# A resumed backup that was stopped at once reported success over a missing file

**Found by** a tester, who read the fix for missing files.

**Showed as** a report of success after SIGTERM, with an end that could not be restored.

**Cause.** The stop named the archive's earlier end, before the missing partition had been saved again.

**Fix.** It fails until the end has moved past that gap.

**Test.** `BackupClaimsTest.oneThatIsStoppedWhileItSavesAgainSucceedsOnlyIfItCanBeRestored`.
