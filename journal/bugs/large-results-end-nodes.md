# Writes with large results ran every node out of memory

**Found by** a tester of the core. Four threads of writes that returned 2.2 MB ended all three nodes of 512 MB within 5 s.

**Cause.** Every replica keeps a result for retries. A full node only shortened the window, which takes 4 s and ends at 2 s, and nothing slowed the writes. A record's array could also be three times what was counted.

**Fix.** `LargeResults`. A primary learns which methods return over 1 KiB. It limits how many such writes are open, and takes them at a slow pace while its node's ids are over their room.
Large arrays keep a quarter to spare at most when they grow. At the shortest window, the large results of ids from the future go too.

**Not built.** Refusing writes outright until there is room. Ids that cannot be evicted, as from a fast clock, would then stop other clients for good.

**Cost.** Sustained large results are held to about what the room allows: 13 writes of 2.2 MB a second on three nodes of 512 MB, on four shared cores, with waits of up to 3.7 s.
A write that waits for over 2 s under an id of its caller's can be answered "expired", and is not applied.

**What is left.** A primary goes by its own node, so a backup with a much smaller heap is protected only by the window. A method's first burst on a heap service is not limited.

**Test.** `LargeResultsTest`; `PartitionIdsTest.aNodeThatIsShortOfHeapIsRidOfTheLargeResultsOfIdsFromTheFuture`.
