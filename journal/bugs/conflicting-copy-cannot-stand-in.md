# A node with a conflicting copy cannot stand in

**Found by** exploration: seed 973020954 on `0d893101`. A member was out of reach for 15 s and was not dropped, though a third machine was up.

**Cause.** The only manager and one node had lost their disks, and `recover` had restarted the partition without the third machine. That machine came back with saved writes of the earlier history. It keeps them, as it must, and a node has one log for each partition, so it cannot also log the new history.

**Not fixed.** It would need two logs of one partition on one node, or giving up saved writes unasked. The partition counts that machine as absent, and goes on alone once a write has waited 8 s.

**Test.** `RebuildMemoryTest.aNodeWithAConflictingCopyStandsIn` is expected to fail. The scenario of the seed stopped showing it when the rules of recovery changed.
