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

**Not fixed.** Writes that change close to 16 MiB still end such a node. It can hold its own entry twice, one from each peer, one in the batch, one being sent, two being read back and two in memtables: 160 MiB with every queue at its bound of one entry. Shenandoah, which does move large arrays, failed too. One run with 320 MB held. Results of 4 MiB ended a node in one run of two, with 81 MB in arrays, as a client's remembered results share one. A fix needs entries that travel and are applied in parts.

**Cost.** Catch-ups of entries of over a quarter of a stretch read fewer at once.
