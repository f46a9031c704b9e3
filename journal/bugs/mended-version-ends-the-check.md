# A mended version turned off the check of the lossy one

**Found by** a tester, on real processes. As soon as one node had version 3, those on version 2 erased 200 of 200 values.

**Cause.** Only the latest version was checked, so that a step back would end the check.

**Fix.** Every version but the data's first is checked.

**Test.** `WithdrawnMethodTest.aVersionIsStillCheckedOnceALaterOneHasRun`, and `checks/bugs/upgrades/mended-version-makes-the-lossy-one-erase`.
