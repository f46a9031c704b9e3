# A fast clock made a forced switch name a wrong time

**Found by** a tester, on real processes. With one node 45 s fast, 40 writes from before the named time were lost, and 40 messages.

**Cause.** A partition stamped its progress, and measured its lag, by its node's clock.

**Fix.** Polls and copies take the earlier of the two clusters' times. The lag goes by the standby's.

**Test.** `StandbyClaimsTest.aFastClockMovesNeitherTheTimeOfACopyNorTheLag`, seen to fail without the fix.
