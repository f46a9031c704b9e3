# A node's memory ignored its limit

**Found by** three nodes with `-XX:MaxRAM=512m`, under a flood of 1 KB messages. One took 596 MB, and an alarm blamed the service for a full heap.

**Cause.** The heap followed the limit, but what lives in it did not: 48 MB of changed rows, 24 MB of hot rows and 48 MB of ranges in a heap of 128 MB. RocksDB took up to 350 MB beside it, whatever the limit.

**Fix.** `MemoryBudget` divides the memory in one place, and refuses too little. The bounds on open requests and queued work stay fixed, since one write of the largest size must fit. That sets the least heap at 160 MiB, and so the least default limit at 640 MiB.
With that limit, the same flood of 600,000 messages took at most 304 MB (busy machine).

The store's share follows the heap and not the limit, because nodes that share a machine each see all its memory, and are told apart only by `-Xmx`.

**Test.** `MemoryBudgetTest`.
