# A switch to a version that could not load stopped all keys

**Found by** a tester, whose standby was created with a heap service's next version. Its `load` lost a field. `promote` exited with 0, the source stopped for good, and no key could be read.

**Cause.** A standby only stores rows, so its service first ran once the source was gone. In an upgrade the old version would have gone on, but this cluster never had it.

**Fix.** Before a planned switch stops anything, each of the standby's partitions loads its state as a read would (`TryLoad`). A forced switch does not ask, since the other partitions are better open than closed, and a mended version can follow.

**Cost.** One load of each partition and one more round of catching up, before callers are stopped. A state that becomes unloadable in between is not noticed. It needs feature level 2.

**Test.** `StandbyClaimsTest.aSwitchIsRefusedIfTheStandbyCannotLoadTheState`, and `upgrades/switch-to-a-version-that-cannot-load-stops-all-keys`.
