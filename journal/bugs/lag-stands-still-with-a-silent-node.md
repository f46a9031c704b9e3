# A standby's lag stood still while a node was silent

**Found by** a tester, on real processes. It showed 100 ms while writes of 40 s before were missing.

**Cause.** The managers used a node's last report, however old.

**Fix.** They add the report's age.

**Test.** `TwoRegionsTest.theLagGrowsWhileANodeOfTheStandbyIsSilent`.
