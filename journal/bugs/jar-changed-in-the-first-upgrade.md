# A jar that is changed in the upgrade from 0.1.0 changes answers

**Found by** the audit, as a suspicion. It is shown on the disks that 6bfe78a left: a total of 150 read 154 under a jar whose `add` doubles.

**Cause.** That release logs calls, which run once more after the upgrade. It stores neither the version of the code nor anything that a logged call gave.
Two clusters whose jars differ only in what a write does can have equal disks, so no process can tell the right jar from the wrong one.

**Fix.** Refuse both. Such calls run only with the version that the setting `logged_by` names, for heap and `Store` services alike. The version that the
managers had enabled no longer stands in for that. The inbox is exempt, since its code is Understudy's own.

**Tests.** `ReleasedHeapTest.aJarThatIsChangedInTheUpgradeItselfChangesNoAnswer` and `ReleasedDataTest.aJarThatIsChangedInTheUpgradeItselfRunsNoLoggedCall`.
