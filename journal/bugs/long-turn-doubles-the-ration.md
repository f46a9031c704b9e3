# A long turn let the next one read more than its ration

**Found by** `NetworkTest.floodingClientsShareOneBoundedRationPerTurn`, which failed once on a busy machine with 366,600 bytes in one turn.

**Cause.** A turn that has lasted 50 ms leaves the frames that it has read for the next. That turn delivered them on top of a whole new ration.

**Fix.** They count towards the next turn's ration. The test now also stalls the loop on purpose, and then fails without the fix.
