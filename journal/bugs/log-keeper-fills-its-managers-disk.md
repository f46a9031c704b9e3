# A log keeper filled its manager's disk

**Found by** giving real managers small file systems, with 200 KB free.

**How it showed.** Writes of 250 KB went to one keeper after another. Two of three managers could then not write their own logs, and nothing was decided any more.

**Cause.** A keeper took up to half of the free space, but refuses entries only from its next tick on. Up to 20 MiB can arrive before that. It also added its present size to a free space that was up to 0.2 s old.

**Fix.** It leaves 40 MiB out of the count, and measures both sizes together. `LogKeeperTest.itLeavesANearlyFullDiskToItsManager` failed before.

**What is left.** Its own small files take about 100 KB, and each start adds up to 64 KB. A manager with less than that runs out of room a little sooner.
