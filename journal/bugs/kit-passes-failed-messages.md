# The kit passed a service whose messages all failed

**Found by** a tester, with `checks/bugs/testkit/kit-passes-a-service-whose-messages-all-fail`.

**Showed as** "ok" from `sim` and `drill` after 188 payments whose credit always threw.

**Cause.** The alarm was left to the check of the history. There the model threw too, and so agreed. That check also never looks at a key that only messages reach.

**Fix.** Each failed call of a timer or a message is a finding, on whichever key, unless the workload's `allowsFailedLaterCalls()` says that it is meant. `load` counts only those that stem from its own keys.

**Test.** `KitVerdictsTest.aMessageWhoseCallThrowsFailsTheRunUnlessThatIsAllowed`.

**Cost.** A test of a service that lets such calls throw on purpose needs that one method.
