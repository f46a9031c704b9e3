# An erased key dropped fresh writes long after the clocks were set back

**Found by** a tester of release 0.7, on real processes.

**How it showed.** A key was erased while all clocks were 25 s fast. After `accept-clocks` its fresh writes passed for 12 s, and were then dropped for 10 s.

**Cause.** A fence was ignored only while it lay over 10 s ahead, and counted again when the time came near.

**Fix.** The partition's first write after the step lowers all of its fences, and stores that. See [the two fences](../erasure-fences.md), also for what is left in a partition that takes no write.

**Cost.** 8 bytes in each partition for each such step.

**Test.** `ErasureTest.aStepBackOfTheTimeLowersAllFencesForGood`.
