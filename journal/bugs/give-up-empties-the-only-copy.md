# `restore --give-up` emptied a standby whose source had handed over

**Found by** a tester, by reading, and then shown on real processes. The source was sealed for good, as after an interrupted `promote`. The command emptied and opened both partitions, and exited with 0.

**Cause.** It took every standby's rows to be a spare copy.

**Fix.** It empties a whole copy only if no promotion has begun, and either the source answers and has not stopped for this standby, or another cluster is known to have taken over. A silent source may be lost, so that is refused too. Partitions without a whole copy are opened as before.

**Cost.** A standby whose source is gone can no longer be emptied in place. Its directories must be erased.

**Left.** The check comes before the emptying, so it does not see a `promote` that starts in the same moment.

**Test.** `StandbyTest.oneThatMayHoldTheOnlyCopyIsNotEmptied`.
