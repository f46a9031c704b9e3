# A partition goes on alone beside a node that waits to stop

**Found by** exploration: seed 3100043178. Its scenario fails in 20 of 20 seeds, on `4871a9af` too.

**Cause.** Of three nodes with two replicas, one begins a planned stop, and another is paused for good. The first then runs on, since it cannot hand everything over.
`StandIns.leavesFirst` did not count it as a second machine, so the third node's partitions with the paused one went on alone after 8 s. The check counts it, since it runs.

**Fix.** A leaving node stands in if no third machine is alive. None of the 20 seeds fails.

**Cost.** Its stop may then take its full 10 s, as that of any last backup does.

**Test.** `OpenSeedsTest.aPartitionDoesNotGoOnAloneBesideANodeThatWaitsToStop`.
