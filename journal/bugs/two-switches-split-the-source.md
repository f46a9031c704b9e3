# Two switches at once could split the source

**Found by** a tester, as a lead. A story confirmed it: each standby got some of the partitions for good, and neither opened.

**Cause.** A switch made its seals final in all partitions at once.

**Fix.** Partition 0 is asked first, and only the switch that gets it goes on.

**Cost.** Callers wait for one more round trip between the clusters.

**Test.** `ClusterRoleTest.ofTwoSwitchesAtOnceOneGetsAllPartitions`, seen to fail without the fix. Three earlier versions, which did not order the final seals, passed without it.
