# Messages waited if their way led through two other nodes

**Found by** a tester. With 9 or 10 of the 15 links between six nodes cut, messages between two serving partitions stood still for 30 s. That breaks M1.

**Cause.** `Roads.to` drew a detour's first hop, and took the ring's shortest path from there. With up to 64 nodes that path is direct, so no probe passed two other nodes.

**Fix.** Once a search has lasted 2 s, the node's `Scout` looks breadth first: it probes through each node that has answered for those that have not. It uses the messages that there were, so earlier releases pass its probes on. The first try failed because the ring lacked the nodes that had joined since it was loaded. A sweep that ends without the target now has it loaded again, at most once a minute.

**Cost.** While a partition with waiting messages does not answer, each sending node sends up to 64 more probes every 0.3 s. It tries one node in that time, so a long way is found slowly in a large fleet.

**Test.** `DetoursTest.aMessagePassesThroughTwoOtherNodes` and `aMessagePassesThroughAllOtherNodes`, on a chain of six nodes.
