# In a roll, an erased key dropped fresh writes

**Found by** a tester of the [new fence](../erasure-fences.md), before its release (`flows/erasure-in-a-roll-is-answered-early`). 65 of 6,891 writes that were made after their erasure's answer were dropped.

**Cause.** An upgraded primary put the fence a second ahead at any level. Its successor of release 0.7 enforced that fence, but answered the retried erasure at once.

**Fix.** Below level 4 the fence lies where release 0.7 puts it, and the rows have that release's form. Within the fence's millisecond, the erasing client's sequence numbers decide, as they did there.

**Cost.** Until level 4 is enabled, erasure is only as exact as in release 0.7.

**Tests.** `ErasureTest.belowLevelFourNoFenceLiesAhead` and `oneCallersIdsOfOneMillisecondKeepTheirOrder`.
