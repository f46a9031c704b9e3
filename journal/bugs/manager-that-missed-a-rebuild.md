# A manager that missed a rebuild was never seated

**Found by** a tester of the managers, on real processes, and by its random faults unaided.

**How it showed.** One manager was down during a rebuild from blank ones, and those two then restarted. It stayed out, `status` was green, and the next failure of a manager stopped all failovers.

**Cause.** The [first fix](primaries-that-never-commit.md) kept the addresses of such managers only in the coordinator's memory.

**Fix.** They are part of the rebuilt state. Whichever manager leads calls them, and strikes each off once it has a seat, so that `remove-manager` lasts.

**Rejected.** Seating any listed manager with an empty log: that would take a removed one back.

**Test.** `RebuildTest.aManagerThatMissedTheRebuildIsSeatedWhenItReturns`, whose case with restarts failed before.
