# Deletes in a large replica gave a full disk no space back (open)

**Found by** reading the fix for the memory store's deletes. The disk store has it too.

**Cause.** Both rewrite a replica as a whole, if it fits in half of the free space. The reserve was a twentieth of the data, so a replica of over a fortieth did not fit.

**What failed.** A reserve of twice the largest replica, up to a quarter of the data. It was undone after a tester's two finds. Each loop worked out its own reserve on the shared disk, so one filled the other's, which then dropped all overwrites. And it did nothing for the disk store, which [reported a wrong size](replica-sized-by-its-ids.md).

**Fixed for the disk store** by [pieces](../pieces.md), as long as the rows lie in many groups (`PiecesTest`).

**Left to try.** One such reserve for all loops, for the memory store. Pieces that end within a group, for which a range needs a row's key as well.

**Tests.** `LargeReplicaTest`, two of which are expected to fail.
