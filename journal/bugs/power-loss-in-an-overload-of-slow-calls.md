# A power loss in an overload of slow calls breaks P4

**Found by** exploration: seeds 1200012499, 1200012596 and 1200012895 of `e5ada9a3`. Calls take 2 ms, clients have a time-out of 30 s, and a burst meets a power loss. A call waits over 15 s.

**Cause.** Not traced. A client works off a burst that is shorter than a tenth of its time-out, however long that takes, which would explain it.

**Test.** `OverloadScenariosTest.aPowerLossInSuchAnOverloadKeepsP4` is expected to fail.
