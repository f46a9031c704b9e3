# A timer with a long decimal ended every primary

**Found by** a tester, on real processes. They ended again after each restart.

**Cause.** Listing due work applied the limits on callers to a stored call, and threw.

**Fix.** Stored calls are read without those limits, so such timers run.

**Test.** `FailedCallsTest`. `checks/bugs/upgrades/released-cluster-with-a-fatal-timer-comes-back` takes such timers of a real e2c9c0e7 through a restart, `failed`, `export`, a restore and a switch.

**Cost.** None.
