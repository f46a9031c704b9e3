# `restore --give-up` can empty a standby that is being promoted (open)

**Found** as a suspicion that the guard against emptying an only copy left open.

**How it shows.** The source hands over after the guard has passed. The standby is emptied and opened, and the source's callers read an empty inbox with no error. The old cluster's rows are not touched.

**Cause.** `Regions.stopFollowing` only reads that the source still serves. Nothing keeps the source from handing over afterwards, and `Reopener` empties every closed partition without looking again.

**Fix to try.** Let the source's partition 0 decide, as it does between two switches. Before it empties anything, `--give-up` would commit there that this standby may not succeed, and refuse if the seal came first. That needs a feature level. A second look would only narrow the window.

**Test.** `GiveUpRaceTest.aSwitchThatBeginsAfterTheCheckLosesNothing` is expected to fail. It uses real processes, since those two classes do not run in the emulator. It sends a switch's seals between the command's two halves. No race of two whole commands was tried.
