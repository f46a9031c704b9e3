# A slow `save` had quick writes dropped

**Found by** a tester of services, on real processes. It came from [the save after a write](write-leaves-an-unsavable-state.md).

**How it showed.** `save` took 2.7 s. A write of microseconds was dropped for running over 5 s, after 26 s of repeats and rebuilds.

**Cause.** The saves before and after the write ran under the write's own limits. And the budget learnt that saves are slow only from a write that had ended well.

**Fix.** The watchdog counts each part of such a call by itself. A save may take 16 times `call_time` and any `call_memory`, so one that never ends still has its write dropped. A loop allows four such saves until it has timed one, since a save that is logged cannot be called off.

**Cost.** Writes beyond the first four that a loop takes at once after its start are not checked.

**Tests.** `HeapServiceTest.theSaveAfterAWriteDoesNotCountAgainstItsTime` and `SaveBudgetTest.fewSavesAreAllowedUntilOneHasBeenTimed`.
