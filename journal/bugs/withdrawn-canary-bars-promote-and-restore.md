# A withdrawn version barred `promote` and `restore`

**Found by** a tester, on real processes. One node had tried a version with a new field. When the source was lost, its standby refused `promote --force`, and `restore --without-tried-versions` was refused too.

**Cause.** A tried version was recorded in two ways. The lineage has it, and a node also gave its own codecs to backups and standbys as if they were enabled. The option waived only the first, and `promote` had no option and checked only the second.

**Fix.** A node puts its code in the lineage. `ServiceFit` judges for both commands, and both take the option.

**Cost.** `promote` needs the option after any withdrawn version that could store more. The commands of e2c9c0e7 no longer notice a half-done upgrade of a newer cluster's service.

**Tests.** `HalfUpgradedBackupTest.anOperatorCanDoWithoutThemInARestoreAndASwitch` failed before. `commands/withdrawn-canary-bars-promote-and-restore`.
