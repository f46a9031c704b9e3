# Repeats for a dead partition fill a client's link (open)

**Found by** exploration, seed 202708016216: a read of a healthy partition waited 23 s, with no slow disk and no lost packet.

**Cause.** A node is gone for good, with the only replica of two partitions. After 4 s the client relays their calls through any node that is well (`LaneRouter.anyRelay`), which answers `NOT_PRIMARY`. The client then sends them again after about 0.1 s, whatever their size. Here those were five writes of about 1 MB for one partition alone, on a link of 100 Mbit/s, and the other partitions' calls queued behind them.

A smaller scenario without streams fails in 5 timings of 6, on e98604f06 too. With that relay taken out, all 6 pass. Release 0.6 has no such relay.

**Not fixed,** as it was found after the last change to the product. That relay is needed where a client reaches only a former member. A lane could send one small question through it, and its writes only once that has found a primary.

**Test.** `SlowHardwareTest.largeWritesForADeadPartitionHoldUpNoOtherOnANarrowLink`, marked.
