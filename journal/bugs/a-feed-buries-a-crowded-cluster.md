# A feed and a consumer group buried a cluster of 300,000 partitions

**Found by** a tester of release 0.7, as a lead, and then by `checks/crowd`.

**How it showed.** `watch --all --no-wait` failed after 33 s, and timers were up to 43 s late. In the check, calls waited 5 s with no fault at 3,000 a second. After a kill thousands failed, and the cluster did not recover while the load lasted.

**The causes.**

- A followed partition never rests. Every 300 or 500 ms, the pulses for watchers and for consumers visited each partition in use, five times in all, and so did each report. With 100,000 that was 83% of the loop's samples.
- A late pulse made the client probe every partition of that node at once, as did each change of members. That made the node later still.
- A feed that does not wait, and `feedNow`, asked all partitions at once, so the last reads spent their time-out in queues.
- A feed from the oldest event took what a partition had left only for its first 5 s. A start that took longer ended as "too old" once any event expired. That was found by reading.

**The fix.** Pulses ask once for each primary, and keep bit sets. A feed's reads of all partitions take turns, 512 for each node. Its start lasts until no first answer has come for 5 s. [Streams by default](../streams-by-default.md) has the options and figures.

**What it costs.** Thousands of partitions that are stuck on a live node hold up a feed's first reads of that node's others, by a second for each 512. Nothing changes with up to 512 partitions led by a loop.

**Tests.** `WatchesTest.aFeedThatDoesNotWaitMayNeedLongerThanATimeOutForAllPartitions` and `.aFeedFromTheOldestTakesWhatIsLeftForAsLongAsItsPartitionsKeepAnswering`. The pulses' cost shows only in `checks/crowd`.
