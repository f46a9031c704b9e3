# One partition's unloadable checkpoint stopped its node

**Found by** a tester of services, with a decimal that could be saved but not loaded.

**How it showed.** Every node halted at every start, with all its other partitions.

**Cause.** `CheckpointLoad` had two outcomes for an intact file that failed: damage, which would destroy every copy, or a halt.

**Fix.** The replica stops as one whose write has failed does. It keeps its checkpoint, goes on logging, raises an alarm, and takes the
primary's state if there is one. A file of an unknown format still stops the node, since that concerns them all.

**Test.** `UnreadCheckpointsTest.aStateThatTheServiceCannotLoadStopsOnlyItsOwnPartition`.
