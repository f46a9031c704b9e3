# Only one loop of a slow machine was set aside

**Found by** seed 964007554 of `d465ae8c`. A machine with two loops had syncs of 0.8 s. Its first loop was set aside, and its second held up a partition for 10 s more, until the first was tried again.

**Cause.** At most one node in 20 is set aside as slow, or one in a smaller cluster, and each loop counted as a node.

**Fix.** A loop may also be set aside if another loop of its machine is. Two members on two machines must remain, as before.

**Test.** `SlowDisksTest.everyLoopOfASlowMachineIsSetAside`.
