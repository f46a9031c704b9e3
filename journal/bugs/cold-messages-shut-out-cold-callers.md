# Cold messages shut out cold callers

**Found by** a tester of release 0.7. Beside a fan-out to cold keys, 300 reads a second fell to 3.

**Cause.** Messages that waited for the disk, or behind one that did, counted into the room for cold calls. They are never refused, so they filled it.

**Fix.** They no longer count there. `DueRoom` bounds their bytes, and a partition's have one fetch at a time.

**Cost.** A worker may hold the callers' whole room beside them.

**Test.** `ColdLaterCallsTest.deliveriesThatWaitForTheDiskLeaveColdCallersTheirRoom`, and `checks/bugs/store/cold-messages-shut-out-cold-callers`.
