# Large writes ended nodes with the smallest heap (partly open)

**Found by** a tester (`store/small-calls-that-change-much-end-nodes`), and by driving each limit of a call on real processes (`guards/largest-calls-end-small-nodes`).

**How it showed.** With heaps of 160 MB, many writes of 1 or 4 MB, or of 8 MB of messages, ended nodes with `OutOfMemoryError`.

**Causes,** from heap dumps. Only 90 to 140 MB were in arrays, but Java 17 does not move large ones, and found no gap.

- The log's batch was given too little room, and then doubled. So did the buffer for a frame's pieces, and that for a write's changes.
- An entry that was read back was on the heap four times, and several were read at once.
- Finished work kept its last large array: each of the merges that share a file, their buffers, the last call's changes, and the loop's scratch buffer.
- Messages counted against no limit until their call returned, and parcels could take 32 MiB of any heap.

**Fix.** Each is sized once, let go, or counted.

**Tests.** `BulkLoadTest.aBatchTakesLittleMoreHeapThanItsEntries`, `EncoderTest` and the two scripts.

**A second attempt** removed most copies of anything over 2 MiB, with no new format.

- An encoder refers to such an array. Links, the log's batches and the store's runs write it from where it lies.
- A receiver gathers it into its final array, and so does a read of the log.
- Entries that are arriving count against the log's share. Past that they are dropped, and sent again.
- Large results keep arrays of their own, and a [lagging replica](../results-of-lagging-replicas.md) drops old ones. A first form marked them as empty and not as dropped, which would have given a retry an empty result.

Its tests are `PiecesTest`, `BulkLoadTest.aLongEntryIsNotCopiedIntoItsBatch` and `PartitionIdsTest`.

**Not fixed.** Writes of 16 MiB alone held in three runs, but both later runs of the whole script lost a node. One ended in the phase of reads, which was not traced. The other ended on such writes, after a backlog of messages. A primary has its own entry twice, and with 100 MB in use Java 17 finds no gap of 17 MB.

**Cost.** Catch-ups of entries of over a quarter of a stretch read fewer at once.
