# Writes of a megabyte ended small nodes

**Found by** a tester of release 0.7. On heaps of 160 MiB, 400 open writes of 1 MB ended a node within 800 writes, as the log made room for a batch.

**Cause,** from a heap dump. About 100 MB were alive, and each bound held. But some 60 arrays of a megabyte had a region each, and Java 17 never moves those. The batch copied several into one array, for which no gap was left.

**Fix.** The log writes entries of 512 KB or more from where they lie, as it did those of 2 MiB. Smaller arrays are moved by the collector, so they leave gaps that it can close.

**Not chosen.** To lower `Encoder.SHARED_BYTES` for all. It also decides which blocks are compressed, and which frames may be dropped as they arrive.

**Cost.** Two more writes to the file for each such entry, and one copy less. With 8 open writes of 1 MB the script took 83 s against 96, once each and on very busy cores.

**Left.** The store's writers still have buffers of 3 MB, and [larger writes](large-entries-end-small-nodes.md) were not tried again.

**Test.** `BulkLoadTest.entriesOfAMegabyteNeedNoLargerArray`, and `checks/bugs/streams/writes-of-a-megabyte-end-small-nodes`.
