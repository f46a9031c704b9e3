# for-each did not name every failed key

**Found by** a tester, on real processes.

**Showed as** hundreds of 20,000 failed keys that were never printed.

**Cause.** Only a count was stored, so a failure whose answer was lost had no name.

**Fix.** Each partition keeps its failed keys in the job's rows until the run ends. The command reads them if it has printed fewer than were counted. That costs a row for each failure.

**Tests.** `ForEachTest.aFailureWhoseAnswerWentElsewhereIsStillNamed`, and `checks/bugs/restore/for-each-hides-failed-keys-in-a-failover`.
