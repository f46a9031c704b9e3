# A restore's memory grew with its archive

**Found by** reading the code.

**Cause.** Opening an archive kept an object for each block, also in `backup`, which reads none of them. A restore kept all of a partition's changes on the heap.

**Fix.** `ArchiveIndex` keeps the blocks' places in a scratch file, and `backup` makes none. `LongSequel` moves the changes to sorted scratch files once they take their share of a quarter of the heap, and merges those. The check of a backup now finds the cut, weighs the ids and checks the owners in one pass, where it took three.

The rows still come in the same order, however much room there is, since a resumed restore counts on the same steps. For that the saved keys are sorted too, and each saved row takes one bit. Reading the archive again for each range of keys would need no files, but its time grows with the square.

**Cost.** Scratch space, and one more reading of a saved partition whose changes do not fit.

**Test.** `LongRestoreTest` reads 600,000 blocks of new rows with a heap of 24 MB, and compares the rows that come with and without room. On real processes, an archive of 157 MB ended `restore` with a heap of 96 MB. It now restores into twice the partitions, and all 351,054 exported rows equal the source's.
