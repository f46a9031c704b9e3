# A busy client at its limit of connections never called the remaining nodes

**Found by** a tester of the clients, with a limit of two connections and three nodes.

**How it showed.** The keys of two nodes got over 20,000 answers each. Those of the third got none, and were refused after 30 s.

**Cause.** A connection made room only if it was idle at the instant when another was wanted. Under steady load none ever was.

**Fix.** A node that finds every place taken queues. For each that waits, the oldest connection that has had 100 ms stops taking calls, and closes once its calls are answered, or after 6 s.
Its place goes to the node that has waited longest. In our first try that new connection was at once closed as idle, so it is now kept for its turn.

**Test.** `ClientTest.aBusyClientAtItsLimitOfConnectionsServesEveryNodeInTurn`.

**Cost.** None below the limit. At the limit, each turn costs a dial.
