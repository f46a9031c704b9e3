# Sixty large writes at once ended all three nodes

**Found by** a tester of services and clients, on real processes. An earlier tester had seen it once on one node.

**How it showed.** Sixty clients each changed 16 MB of rows in one call. All three nodes of 1 GB stopped with `OutOfMemoryError` in `BatchWriter.encode`.

**Cause.** There were four.

- A primary could hold an eighth of its heap in uncommitted changes, and each backup got that much from every primary.
- Calls that ran aside were not counted until they ended, so up to 32 could each gather 16 MB.
- A partition's idle instance kept its last slow call, with all of that call's changes.
- The log's batch grew by doubling.

**Fix.** Writes have a budget of their own, a quarter of the limit on reading, and running ones count. A write of over 64 KiB that finds it used up is refused, and the client repeats it.
Small writes to other partitions go on, so a stuck partition does not stop them. A call that has ended is let go, and a large batch is allocated once.
A node whose unsynced log passes twice the budget says that it is saturated, so that many primaries cannot outrun one disk.

**What failed.** The budget alone, checked without the running calls, still lost two nodes in one of two runs. Heap dumps showed the second and third causes.
With all of it, the sixty writes passed on heaps of 1 GB and 640 MB, as did sixty of 4 MB on 512 MB, and sixty of 4 MB with results of 4 MB on 1 GB. Each ran once.

**Cost.** A refused write may have run in part or whole, and its partition gets a new instance. A worker has at most 32 MiB of large writes under way, where it had 128.

**Not covered.** Many primaries that each send their first large writes to one backup in the same instant do so before they hear that it is saturated.

**Test.** `SlowCallTest.aLargeWriteWaitsForOthersToCommitAndASmallOneDoesNot` shows the budget. The other parts have no test of their own.
