# Refused calls kept a node crowded

**Found by** exploration: seeds 9700003495 and 9600001496. After an overload and a short fault on 300 partitions, requests waited about 20 s.

**Cause.** A node with a long queue refuses the calls beyond a connection's share, and the client leaves it to that link's window to slow down. But the window does not count the calls of stalled lanes. So those were sent again at once: one node sent 227,000 answers in under 3 s, and its loop read other calls a second late.

**Fix.** A stalled lane that is refused pauses and narrows its own window, as for any other refusal.

**Test.** `LaterCallsUnderOverloadTest.callsThatACrowdedNodeRefusesDoNotKeepItCrowded`.
