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

**That did not suffice.** Writes of 16 MiB alone held in three runs, but both later runs of the whole script lost a node. One ended in the phase of reads, which was not traced. The other ended on such writes, after a backlog of messages. A primary has its own entry twice, and with 100 MB in use Java 17 finds no gap of 17 MB.

**The limit was wrong.** I blamed the gaps, and tried the serial collector, which leaves none. A node still ended, with 138 MB alive. Each bound must let one entry through, so a node holds up to seven: its own, one that arrives (twice while it is joined), one read back, one being applied, and their rows in memtables.

| Option | Verdict |
|---|---|
| A compacting collector for small heaps | Tried, and failed as above. |
| One large entry at a time in all roles | Not built: two primaries that back each other up would wait for each other. |
| Entries in pieces from end to end | Not built: it changes the log, the wire and both stores for the smallest nodes alone. |
| Refuse to start with under 320 MB | Not built: it would stop small nodes whose writes are small. |
| **A write may change a twentieth of the heap,** as it may read an eighth | 8 MiB on 160 MB held in three runs of three, and 16 MiB on 320 MB in two of two. |

That ends the crash, but narrows a limit, so the first script keeps its workload and stays open. `small-nodes-drop-what-they-cannot-hold` makes the largest changes that each of those heaps allows, and demands that larger ones are dropped. The margin is small: the runs had up to 118 of 160 MB alive, and up to three of their calls were dropped for lack of heap. A primary judges by its own heap, so give all nodes the same. A `HeapState` keeps its limit, since a save cannot be divided.

**The margin was too small.** On very busy cores, writes of 8 MiB after the phase of messages ended a node of 160 MB in four later runs of six, once already in that phase. Those runs were of three builds, the oldest among those that failed. So that script is open too. The one that was traced ran out while a read of the outbox put all pending writes into `Uncommitted`'s layer, which is one more copy of each. `store/small-calls-that-change-much-end-nodes`, with writes of 1 MB, ended a node in three runs of five on such cores, also on the oldest build. One ran out as the log made room for a batch. It is open again as well.

**Cost.** Catch-ups of entries of over a quarter of a stretch read fewer at once.
