# The balancer began one move five times a second, for ever

**Found by** exploration, as a storm: seed 202701320149, with four replicas on five machines of two loops. Divisions had left one machine's loops uneven, but lone partitions can have it too.

**Cause.** The planner counted only the members that stay, so it chose another loop of the machine that was to leave. A learner beside a member of its own machine is dismissed in the next round.

**Fix.** No copy is planned or begun to a machine that has the partition. A first layout may still make such a move, as it takes no copy and must stay as released.

**Test.** `PlacementTest.noCopyGoesToAnotherLoopOfAMachineThatHasOne`.
