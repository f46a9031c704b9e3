# After `resume`, returning nodes ended at every start

**Found by** a tester, on real processes, minutes after `resume` had learnt to [give up request ids](lost-ids-cost-every-row.md).

**Cause.** The retry of an id from the future ran again, as `resume` warns. Peers that had been away still held that id, and took the committed entry for a broken invariant.

**Fix.** A replica applies what its primary has logged, and keeps the id that it has. Ending every replica could not undo an acknowledged write anyway. Logging the loss was not built: writes that wait behind the damage would run before that entry.

**Test.** `DamageTest.aWriteThatAPrimaryRanAgainForWantOfItsIdIsApplied`, which fails without the fix.

**The check came back, narrower.** That fix had left nodes blind to a write that runs twice. Ids are given up only when a state is loaded, so no primary loses those of its own term. A node therefore stops again at a write that has run twice in one term. One that a later primary runs again is applied, with an alarm that the emulator's checkers never excuse. `PartitionIdsTest` has a case for each.

Stopping at every id that is not dated in the future was rejected: a peer cannot know what the clock showed at the `resume`, and a wrong guess ends every replica at every start.

**Cost.** After a restart from a checkpoint, and in a term's first millisecond, a repeat raises only the alarm.
