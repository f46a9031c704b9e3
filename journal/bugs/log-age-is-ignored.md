# Real nodes ignored log_age

**Found by** a tester, on real processes.

**Showed as** a deleted row in all three logs after 60 s, with `log_age` at 10 s.

**Cause.** Fitting the log's settings to the memory put the usual age back. The emulator does not pass through there.

**Fix.** It keeps the age.

**Tests.** `MemoryBudgetTest.theLogKeepsItsAge` and `checks/bugs/store/log-age-is-ignored`.
