# Messages wait if their way leads through two other nodes (open)

**Found by** a tester. With 9 or 10 of the 15 links between six nodes cut, messages between two serving partitions stood still for 30 s. That breaks M1.

**Cause.** `Roads.to` draws a detour's first hop, and takes the ring's shortest path from there. With up to 64 nodes that path is direct, so no probe passes two other nodes.

**Fix to try.** Let later rounds of a search draw longer paths from the detour's number. `MailMessage.Passed` already carries a path of any length. Random paths rarely hit a long chain, so that would need nodes to pass probes on to the peers that they reach.

**Test.** `DetoursTest.aMessagePassesThroughTwoOtherNodes` is expected to fail. It leaves a chain of six nodes. A message that needs only one other node of that chain arrives.
