# A read got no answer if its partition stopped under it

**Found by** exploration, seed 850201726. The test fails on 4ad75f803 too.

**How it showed.** The last member's request ids were damaged, so the partition stopped and waited for `resume`. New calls were told so. Two reads that had come just before got no answer, and waited until the run ended. Nothing was lost.

**Cause.** They had been handed to the state, which had paused at the bad block and kept them. A client sends a write again, but waits for a read as long as the primary stays the same.

**Fix.** Once a primary tells callers of a stop, it tells the reads that its state holds too, and ignores the state's later answer to them.

**Cost.** One test at each tick of a primary, and one at each read's answer.

**Test.** `StoppedReadsTest.aReadThatWasUnderWayIsToldToo`. It covers a lone partition, and no stream.
