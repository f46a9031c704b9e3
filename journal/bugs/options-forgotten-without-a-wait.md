# `cluster up --timeout 0` forgot its new options

**Found by** a tester of the operator's tools.

**How it showed.** On a running cluster it exited with 0, and the next `cluster restart` used the old options.

**Cause.** The plan was saved only when a process was started or a wait had succeeded.

**Fix.** It is saved also when there is no wait.

**Test.** `ClusterOptionsTest.optionsAreRememberedAlsoWhenNothingIsStartedOrWaitedFor`.
