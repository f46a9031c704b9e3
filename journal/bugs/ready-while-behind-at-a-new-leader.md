# A node that was behind became ready at a change of leader

**Found by** a tester of the operator's commands, on real processes (`checks/bugs/operator/ready-while-behind-at-a-new-leader`).

**How it showed.** `/ready` said 200 while a node was catching up. The supervisor replaced its source, and 40 of 80 writes were lost.

**Cause.** A node owed copies only of partitions that were known to serve, and a new leader has no reports yet.

**Fix.** It owes them unless the partition is known to wait (`Debts.mayGiveACopy`).

**Test.** `ReadinessTest.aNodeThatIsBehindStaysUnreadyAtALeaderThatHasNotHeardItsPrimary`.
