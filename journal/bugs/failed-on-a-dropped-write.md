# Messages failed on the changes of a write that was dropped

**Found by** a tester, on real processes. 232 of 2,000 payments failed with "the account is closed", though no close was ever kept.

**Cause.** Writes of a heap service share a save. A call's failure was kept as its verdict while the writes before it ran again, and one of those was then dropped.

**Fix.** Only the first call of a group gets a verdict. A later one that fails ends the group, and runs again as the first of the next.

**Test.** `SharedSavesTest.noneFailsForWhatADroppedWriteDidBeforeIt`.

**Cost.** Such a call runs twice, so an endless one may hold its partition for twice `call_time`.
