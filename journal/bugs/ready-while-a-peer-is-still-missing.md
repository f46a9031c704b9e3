# A node was ready while behind if it had lost its peer before the managers

**Found by** a tester, on real processes, in two ways: a cut in two steps, and a cut while a restarted node waited for its peer. Each lost 40 of 80 writes when the supervisor replaced the other node.

**Cause.** Two holes in [the earlier fix](ready-while-behind-after-a-cut.md). Every answer from the leader cleared the trouble, although a complaint is raised only when it changes. And the word "you only wait for others" never went stale.

**Fix.** An answer clears the trouble only if no complaint stands and the node waits for nobody. Either word can go stale.

**What failed.** With only that, a waiting node stayed unready and ordered starts hung. A repeated complaint asks for the next report before the answer comes, and such an answer did not count as current. Now it does.

**Test.** `ReadinessTest.soIsOneThatLostItsPeerBeforeTheManagers` and `soIsOneThatWasWaitingForItsPeerToStart`, both seen to fail. In `checks/bugs/operator`: `ready-while-behind-after-a-cut-in-two-steps` and `ready-while-behind-after-waiting-for-a-peer`.

**Cost.** A node that already misses a peer is unready whenever the leader's answer is overdue, as it may be during an election. It serves as before.
