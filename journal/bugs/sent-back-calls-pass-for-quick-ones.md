# Latency stays high for seconds after an overload of slow calls

**Found by** exploration: the scenario of seed 35005199, with calls of 2 ms on 300 partitions.

**Cause.** A worker's batch should take 40 ms, judged by the time of the last ones' calls. Calls that were sent back as late counted too, so after each flood a call seemed ten times quicker.
The whole queue then went into three batches of half a second. The node saw no queue, and let the next flood in.

**Wrong guess.** That the clients held too much, with four calls for each partition. Bounding a link's calls in all left the failing seeds as they were.

**Fix.** Only calls that reach the service count. The scenario's first seed settled in 0.49 s, from 1.21.

**Test.** `OverloadScenariosTest.anOverloadOfSlowCallsOnManyPartitionsEndsWithinASecond`.
