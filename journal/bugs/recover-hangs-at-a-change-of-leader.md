# `recover` hangs when the managers' leader changes

**Found by** a tester, on real processes: `checks/bugs/operator/recover-hangs-at-a-change-of-leader`. The command waited 60 s and said that no manager answers.

**Cause.** Its patience with one manager had been raised to 60 s, for large clusters. A deposed leader dropped the request in silence. A frozen one, or one without power, does the same.

**Fix.** A leader that steps down tells those who wait for a recovery. The tool also asks every few seconds who leads, and moves on if that is another manager.

**Test.** `RecoverySourcesTest.aDryRunGoesOnWithTheNextLeader`.
