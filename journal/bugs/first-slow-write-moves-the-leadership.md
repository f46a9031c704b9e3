# The managers' first slow write moved the leadership

**Found** earlier, and listed as a known issue: with syncs of 1 s everywhere, `recover` asked for its dry run to be repeated.

**Cause.** The leader's write starts first, so it was the first to pass the limit of 1 s. Its followers still said that their disks worked, and it handed over to one that was no better.

**Fix.** It hands over only once the others have been ahead of its disk for half a second, or have gone on saying that they work for that long.

**Test.** `SlowHardwareTest.aRecoveryIsCarriedOutWhileTheManagersAreSlowToo`.
