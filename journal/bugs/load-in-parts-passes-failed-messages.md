# A load in parts passed a service whose messages all failed

**Found by** a tester, on real processes. `merge` said "ok" while all 276 messages had failed.

**Cause.** Failed calls were taken from the logs, which only a load of one part follows.

**Fix.** A part lists the cluster's failed calls before and after its run, as `failed` does, and fails for each new one. That includes the other parts' calls.

**Test.** `checks/bugs/testkit/load-in-parts-passes-a-service-whose-messages-all-fail`.
