# The store's cache left connections too little direct memory

**Found by** a tester, as a lead. `checks/bugs/store/timer-load-exhausts-direct-memory` then showed it in one of two runs.

**How it showed.** 900 threads of 100 clients set timers of 260 KB on nodes with heaps of 160 MB. A node ended because it could not reserve direct memory for a connection's read.

**Cause.** The JVM allows as much direct memory as heap. The cache took half, and clients' unfinished frames and unread answers may take three eighths. At 160 MB that left 20 MB for peers, files and the allocator's waste, which do not shrink with the heap. Timers only supplied large requests and the reads that fill the cache.

**Fix.** `MemoryBudget` gives the cache what is left after the clients' shares and 68 MiB for each loop, and still at most half. That figure is a margin, not a sum of bounds: it is what leaves the least heap the least cache.

**Test.** `MemoryBudgetTest#theCachesLeaveConnectionsTheirDirectMemory`.

**Cost.** A smaller cache under 544 MiB of heap for each loop: 32 MiB in place of 80 at the least heap, and 92 in place of 128 at 256 MiB.
