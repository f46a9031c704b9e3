# Without a leader, the last copy stopped with 0

**Found by** a tester of the operator's commands, on real processes (`checks/bugs/operator/last-copy-exits-with-0`).

**How it showed.** Two of three machines were destroyed with their managers. On SIGTERM the last node exited with 0 and no alarm.

**Cause.** Only a leader told a node which peers had failed.

**Fix.** Until one does, the node counts the peers that it was missing when it was asked to stop (`Leave`).

**Cost.** If the managers are stopped first and the nodes one by one, the last node raises the alarm though nothing is lost.

**Test.** `ReadinessTest.aLastCopyIsAnnouncedWithoutALeaderToo`.
