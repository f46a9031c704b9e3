# One bad bit on each node destroyed every partition

**Found by** a tester of disks, on real processes.

**How it showed.** Three nodes each had one flipped bit, in different partitions. They took the same writes, so they compacted within 0.8 s of each other, and each
dropped all its partitions. `recover` could only start them empty, though every row had two intact copies.

**Cause.** RocksDB takes no writes once a compaction has met damage, and the node then replaced the whole store with an empty one.

**Fix.** The store can still be read. Each partition that reads whole is copied into a new store, and only the others are given up.

**What the fix broke.** A tester of the change let a flush fail beside the bad bit. The store was reopened, could not be given its unflushed batches again, and
was still readable, so partitions were kept without their latest rows: 23 of 60 keys read wrongly. Such a store is now closed, and none of it is kept
(`DamageTest.aStoreThatReopensWithoutItsLatestBatchesIsNotRead`).

**Not taken.** Turning off RocksDB's paranoid checks: the compaction would fail for ever, until the writes stalled.

**Cost.** The worker reads the store twice and writes it once, and the node serves nothing from it meanwhile. A tester saw 10 to 12 s for 700 MB.
Without room for the second store it stops, says so and changes nothing, where it used to run on until its peers' copies had filled the disk.

**Test.** `DamageTest.damageThatOnlyACompactionFindsCostsOnlyItsOwnPartition`.
