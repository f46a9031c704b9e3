# Writes with ids choked a hot partition

**Found by** a tester of limits. After 120,000 writes with UUIDs, writes to that partition were many times dearer, and other partitions waited 5 s.

**Cause.** The disk store encoded and stored all of a partition's ids with every 256 KB of changed rows, so a write's cost grew with the number of ids.

**Fix.** A write-back that is only for promptness waits until the entries since the last one weigh half as much as the ids. The limits on the heap and on replay still force one. In the same case, later writes
now cost 0.9 times the processor time of earlier ones, and other keys waited up to 0.2 s.

**Not built.** Storing only the ids that changed. Evictions and confirmations would need a journal of their own beside the log.

**Cost.** Such a partition gathers up to 8 MB of changes, within the node's limit, and a restart replays them.

**Test.** `WriteBackOfIdsTest`.
