# Request ids that could not be restored cost a last copy its rows, or its node

**Found by** a tester, and left over by [parity](one-bad-sector-empties-a-last-copy.md), which older files lack.

**Cause.** No entry can be applied without the ids. Damage gave the state up, and a failed read stopped the node after a minute.

**Fix.** The partition's work waits, and after 10 s for damage or a minute for a failed read it counts as stopped, like one whose checkpoint cannot be read. It goes on if the place can be read again, or takes a peer's state. `resume` keeps the rows and lets every earlier id expire. That is left to an operator, since ids that are dated in the future could run twice, and since the ids also say whether the partition is closed. A standby's partition is given up as before.

**Tests.** `DamagedRowsTest.aLastCopyThatHasLostItsIdsKeepsItsRowsUntilItIsResumed` and `filesThatStayUnreadableStopNoNode`, which fail without the fix.

**Cost.** For 10 s after `resume`, new ids expire too.
