# A new cluster's nodes were relieved before any call

**Seen** on [4,000 real nodes](../two-fleets-again.md). Nodes that were slow to open their partitions counted as behind. In two minutes without a caller there were 463 reliefs and 80,000 reconfigurations, as primaries left and came back.
Some partition was nearly always changing hands, so `cluster up` took 126 s where it had taken 41, and `load` gave up.

**Fix.** A node that has never been called is not relieved. `load` starts once 99% of the partitions serve. Neither has been timed from the start of such a fleet.

**Test.** `SlowMachineTest.oneThatNobodyHasCalledKeepsItsPrimaries`.
