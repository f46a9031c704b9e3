# A backup deleted objects that were not its own

**Found by** a tester of release 0.7, on real processes. A document and another backup under `PREFIX/busy/` were gone after a backup to `PREFIX`.

**Cause.** Every old object in that folder was taken for a command that had ended.

**Fix.** Only keys of the form `busy/ROLE.UUID` count. The forms under `shares/` and `logs/` were too wide as well, and are now exact.

**Cost.** None.

**Test.** `BucketFaultsTest.objectsThatAreNotABackupsStay`.
