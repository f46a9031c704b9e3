# The role went round the loops of two machines that were cut apart

**Found by** exploration: seed 990317137 on `caf7ae77`. Its shrunk scenario fails on `a3092c1f` too. A write waited 19 s.

**Cause.** Two nodes of two loops were cut apart, one had just rebooted, and the third hung in its start. Each end of the cut was blamed in turn. The managers also appointed a learner on the sure member's other loop, which had no state and yielded at once. Each new term withdrew the offer to go on alone. The sure member proposed that after 12 s, the proposal was [put off](alone-beside-a-starting-machine.md) for the starting machine, and another appointment overtook it.

**Not fixed.** No fix was tried. Not appointing a holder on the blamed primary's own machine is the likely one.

**Test.** `OpenScenariosTest.twoNodesOfSeveralLoopsThatAreCutApartGoOnInTime` is expected to fail.
