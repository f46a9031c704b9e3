# A node that had been cut off was ready while it was behind

**Found by** a tester, on real processes. The supervisor replaced the other node, and 40 of 80 writes were lost.

**Cause.** The leader's last word stood for ever, and one peer's heartbeat made the node count as working again.

**Fix.** Once the next word is overdue, the last one stands only if the node has not complained of a peer, been paused or seen its disk stop since.

**Test.** `ReadinessTest.aNodeThatWasCutOffIsUnreadyUntilALeaderAnswers`, and `checks/bugs/operator/ready-while-behind-after-a-cut`.

**Cost.** While the managers are down, the peers of a node that fails are unready too. They serve as before.
