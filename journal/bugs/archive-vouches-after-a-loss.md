# An archive that had lost a file could still name its end

**Found by** `BackupClaimsTest.anArchiveEndsWhenAFileThatItNeedsIsGone`, which failed once on a busy machine.

**Showed as** "a snapshot is missing. It has every write from before ...", with exit code 1.

**Cause.** The command looked for a loss, and then for any failure. The syncing thread could set both in between.

**Fix.** It looks for the loss after it has seen the failure.

**Test.** The same. It meets the race only rarely.
