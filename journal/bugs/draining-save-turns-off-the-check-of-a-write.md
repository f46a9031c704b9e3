# A `save` that empties its instance turned off the check of a write

**Found by** a tester, on real processes. With a lossy `load` as well, 5 of 10 acknowledged writes were lost.

**Cause,** by reading. `Saving.differ` took the spent instance's second save as proof that a field changes by itself.

**Fix.** [One exact rule](../exact-save-and-load.md), under which no instance is saved twice.

**Test.** `checks/bugs/upgrades/draining-save-turns-off-the-check-of-a-write`, and `StateGuardsTest.aSaveThatEmptiesItsInstanceHidesNoLossOfAWrite`.
