# Slow managers never answered `recover`

**Found by** a story in which every sync takes a second. Five of its eight seeds got "no manager leads".

**Cause.** An operator's attempt ended after 1.5 s. A dry run waits 0.5 s for the nodes and then for one or two commits, and each repeat started it again.

**Fix.** A manager that has greeted gets 8 s to answer a recovery.

**What remains.** In about one seed in six, the managers' first slow write moves the leadership between the dry run and its confirmation. That is refused, and must be repeated.
We first blamed a primary that gives way in every batch, and holding those proposals back changed nothing.

**Cost.** A leader that is paused or cut off just after its greeting delays `recover` by 8 s.

**Tests.** `SlowHardwareTest.aRecoveryIsAnsweredByManagersThatHaveBeenSlowForAWhile`. `aRecoveryIsCarriedOutWhileTheManagersAreSlowToo` is expected to fail.
