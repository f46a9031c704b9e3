# A jar that is changed in the upgrade from 0.1.0 changes answers

**Found by** the audit, as a suspicion. It is shown on the disks that 6bfe78a left: a total of 150 read 154 under a jar whose `add` doubles.

**Cause.** That release logs calls, which run once more after the upgrade. It stores neither the version of the code nor anything that a logged call gave.

**No fix exists.** Take two clusters of that release whose jars differ only in what a write does, and give both the same calls since a common checkpoint. Their disks are then equal. Upgraded with the first jar, one must serve and the other must refuse. The upgrade steps say to keep the jar, and from 6434e623 on the log names the version.

**Test.** `ReleasedDataTest.aJarThatIsChangedInTheUpgradeItselfChangesNoAnswer` is expected to fail.
