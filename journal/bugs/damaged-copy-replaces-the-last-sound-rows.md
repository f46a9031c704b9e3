# A damaged copy replaced the last sound rows

**Found by** a tester who read the code of [copies with bad places](../lost-rows.md), before any release had them. It then showed on real processes.

**How it showed.** A stream's last member had lost rows of two partitions. A node returned that was too old for the first, and had all of the second. It took the damaged copy in the place of its state, and the second partition's rows were then on no replica.

**Cause.** A repair asked for the rows of one partition until it got them, so never for the second. And one flag for the whole stream said that the returning node had been asked in vain.

**Fix.** The receiver names the partitions that it could not mend, and the source gives a copy only if it has no other damaged one. A repair that gets nowhere asks for one more partition, and goes on asking for the earlier ones. By then it also reports the bad blocks that its search has met and no call has, since a copy would carry those too.

**What it costs.** Such a copy comes some seconds later for each damaged partition of a shard. Nothing changes on the write path.

**Tests.** `DamagedStreamsTest.aPeerGivesEveryPartitionThatItCanBeforeItTakesADamagedCopy`, and `store/damaged-copy-replaces-the-last-sound-rows`.
