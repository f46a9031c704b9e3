# Waits for a second copy were called misses

**Found by** seeds 9900009343, 9900004886 and 9900010176 of b67fd571. Each has `min_copies = 2`, under which a partition waits by design until a second machine has its 30 MB. The checker allows for that by the hardware's bandwidth.

**The first was the model.** Ballast met the disk in pieces of 32 KB, and each waited behind a sync of 25 ms, which gave 6 MB/s. Real state moves in blocks of 512 KB, and now ballast does too. The scenario passes in the three timings that we ran.

**The others were the checker.** Their links lose 4% with round trips of 84 and 100 ms. The copies ran throughout, at 270 to 550 KB/s each, where [real TCP](../slow-hardware.md#lost-packets) gives 110. The allowance now grows, while the primary or its learner has such a fault, by a round trip for each lost segment of one copy, or a slow sync for each block. It is unchanged with `min_copies = 1`, without ballast, and without those faults.

**Still reported.** The scenario of 9900004886 now fails after 100 s. One node is the source of ten such copies and sends eight at a time, at 2 MB/s in all. The partition waits its turn, for which the checker allows nothing. More copies at a time would only move the limit, so `OpenSeedsTest.aPartitionGetsItsSecondCopyInTimeAmongManyOverLossyLinks` marks it.
