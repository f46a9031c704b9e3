# `for-each` at a cluster that had handed over waited out its time-out

**Found by** a tester, on real processes. It did not say that the cluster had moved.

**Cause.** A closed partition named its successor to callers, but not to a system command that runs a call.

**Fix.** Both get the same refusal.

**Test.** `StandbyClaimsTest.aJobLearnsThatItsClusterHasHandedOver`. A first test, which started the job after the switch, passed without the fix: only a job that is under way waited.
