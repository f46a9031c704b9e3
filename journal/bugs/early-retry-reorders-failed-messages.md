# A retry that fails again reorders messages (open)

**Found by** a tester: 246 of 264 ran after a newer one.

**Cause.** A message that fails again is kept behind those that have failed meanwhile.

**Fix to try.** Let `TimerTable` keep its first place. A draft passed the script, but not yet the whole suite, and is left out.

**Test.** `checks/bugs/callers/early-retry-reorders-failed-messages` is expected to fail.
