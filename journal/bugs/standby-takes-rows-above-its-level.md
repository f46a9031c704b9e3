# A standby took rows of a feature level that it had not enabled

**Found by** a tester, on real processes. Promoted and taken back to e2c9c0e7, its backups could not be restored by that release.

**Cause.** It copied the ends of terms from a source at level 2, whatever its own level. A restore already left them out.

**Fix.** So does a standby, below level 2.

**Test.** `checks/bugs/commands/standby-that-goes-back-keeps-newer-rows`.
