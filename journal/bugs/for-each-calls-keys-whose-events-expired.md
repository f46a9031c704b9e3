# for-each brought back erased keys that had had events

**Found by** a tester, on real processes. Their events expired during the job, and 173 of 180 erased users had rows again.

**Cause.** The look for a key's rows counted the head of its events, which stays for good.

**Fix.** Among events, only an event counts.

**Test.** `checks/bugs/restore/for-each-brings-back-keys-that-had-events`.
