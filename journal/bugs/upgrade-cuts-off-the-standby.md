# Upgrading a source cut off its standby

**Found by** a tester, on real processes. Once the source had enabled level 2, it refused the standby's nodes, and only the lag showed it.

**Cause.** The managers waited for their own processes, but not for those that read the log.

**Fix.** Nodes report readers with an older build, and the level waits for them too. Admitting such readers instead was not tried: they would meet entries and request ids of level 2.

**Cost.** A level is enabled 4 s later, or about 25 s after the last older reader has gone. One that is away for longer is not waited for.

**Test.** `ClusterRoleTest.aSourceThatIsUpgradedFirstKeepsItsLevelForItsStandby`, seen to fail without the fix.
