# A planned switch checked the service only before it caught up

**Found by** a tester, by reading. The race itself was not run.

**Cause.** The source could be upgraded after the check, and write rows that the standby cannot read.

**Fix.** The switch has the standby's managers take on each schema after every catch-up, the last one included. If they refuse, the source serves on.

**Test.** `StandbyClaimsTest.aSwitchItselfChecksThatTheStandbyCanRunWhatItHasTaken`.
