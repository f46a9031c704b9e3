# After `resume`, returning nodes ended at every start

**Found by** a tester, on real processes, minutes after `resume` had learnt to [give up request ids](lost-ids-cost-every-row.md).

**Cause.** The retry of an id from the future ran again, as `resume` warns. Peers that had been away still held that id, and took the committed entry for a broken invariant.

**Fix.** A replica applies what its primary has logged, and keeps the id that it has. Ending every replica could not undo an acknowledged write anyway. Logging the loss was not built: writes that wait behind the damage would run before that entry.

**Test.** `DamageTest.aWriteThatAPrimaryRanAgainForWantOfItsIdIsApplied`, which fails without the fix.

**Cost.** A node no longer notices a write that runs twice. The emulator's checkers do.
