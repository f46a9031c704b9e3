# A standby of a half-restored source could be promoted

**Found by** a tester, on real processes. `promote --force` exited with 0 over keys that had half of a write.

**Cause.** The first step of a restore made the standby take a copy, and any copy counted as whole.

**Fix.** From the entry that closes its parent, a partition has no usable copy. It takes none whose own restoration says that it is loading.

**Test.** `StandbyClaimsTest.aHalfRestoredSourceGivesNoUsableCopy`, seen to fail without the fix.
