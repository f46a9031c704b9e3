# for-each wrote to erased keys

**Found by** a tester, on real processes.

**Showed as** 10 of 10 erased users with rows again.

**Cause.** It listed groups, and the head of a key's events stays after they have expired.

**Fix.** It lists rows, and passes over that head.

**Tests.** `ForEachTest.aKeyWhoseEventsHaveAllExpiredIsLeftOut`, and `checks/bugs/restore/for-each-brings-back-deleted-keys`.
