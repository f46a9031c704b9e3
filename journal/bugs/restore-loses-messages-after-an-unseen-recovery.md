# A restore lost messages after a recovery that its archive had not seen

**Found by** reading `CommonCut`, and then by `MovingDataTest`. One partition was recovered while the archive could not reach it, and another went on. The restore had 436 of a key's writes, and the messages of 216.

The first four ways of drawing this showed nothing. The archive either noticed the recovery at once, or lost the other partition too.

**Cause.** A delivery or a receipt names the other partition's entry by its index alone. A recovered partition uses its indexes again, so the archive seemed to have that entry.

**Fix.** A restore stops before an entry that depends on a partition of which the archive had heard nothing for over a second. A recovery takes longer. Such entries lie after the archive's end, so no promised write is left out. Terms in the receipts would need a new format, and would not help the archives that exist.

**Cost.** Of the writes after the archive's end, fewer may be restored.

**Test.** `CommonCutTest.aReceiptFromAPartitionThatWasOutOfSightMayBeOfARecovery`. It was not shown on real processes.
