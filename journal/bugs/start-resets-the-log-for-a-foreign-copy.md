# A start reset the log to fit a copy of another history

**Found by** reading the code.

**How it showed.** In a test of one node: a state of term 1 lay beside a log with 70 entries of term 2, and a restart dropped them all. It was not shown on real processes.

**Cause.** A running node checks a new copy against its log, and fetches it again if it differs. A start between the copy and that check took the copy's word.

**Fix.** A start resets the log only for a copy that is later than the log where they differ, and beyond what the log knows to be committed. Any other copy is shelved.

**Tests.** `ShelvingTest.aStartKeepsTheLogBesideACopyOfAnotherHistory`, which fails without the fix.

**Cost.** None.
