# Nodes refused a working group after a rebuild's coordinator had died

**Found by** exploration with every seed drawing a blackout or restored managers (7101168 and 7103422, 2 of 6,001).

**How it showed.** The coordinator of an unasked rebuild died after some nodes had stored its epoch. The old group elected a leader, which those nodes ignored. Nothing failed over until an operator ran `rebuild-managers`, as an alarm asked.

**Cause.** A refused leader rebuilt unasked only if no node was registered, and one that had missed the promise had registered.

**Fix.** A leader that nodes have refused for 5 s finishes the rebuild itself. It has the guards of the command: every node must answer, and none may obey a later group. Like any unasked one, it declines if a partition would be left in doubt.

**Cost.** Every partition changes its primary once.

**Test.** `RebuildTroublesTest.aRebuildThatWasBrokenOffIsFinishedByTheLeaderThatTheNodesRefuse`.
