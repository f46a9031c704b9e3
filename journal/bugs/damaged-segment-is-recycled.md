# A recycled file with a damaged first batch could cost a disk its id

**Found by** `OldDamageTest`, once batches were ten bytes longer.

**How it showed.** Damage to one entry counted as an untraced loss of the whole log.

**Cause.** A spare segment is known to be unused by the intact first batch of its earlier life. With that one damaged, the spare looked like a bad tail.

**Fix.** A file whose first batch a start finds spoilt is deleted, not recycled.

**Tests.** `OldDamageTest.whatARecycledFileHeldBeforeIsNoBadTail`, which failed before the fix. The same ten bytes took `SharedLogTest.aPartitionThatCannotCheckpointDoesNotPinTheLog` from 3.04 MB to 3.17, past its bound. Carrying more at once made that worse. The log now counts what it has to carry when it decides to begin.

**Cost.** None.
