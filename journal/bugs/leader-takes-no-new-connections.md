# A leading manager that nobody could dial went on leading

**Found by** a tester of the core, on real processes. A firewall closed the leader's port. When a node died, nothing failed over until the rule was removed.

**Cause.** The leader's own connections to its followers worked, so Raft kept it. The followers heard nodes that could not reach it, and [offered to lead](../deaf-leader.md), but sent each offer on a new connection to that port.

**Fix.** An offer is a message of the group, and goes back on the connection that carries the leader's heartbeats.

**Test.** `ClosedPortTest.aLeaderThatNobodyCanDialGivesWay`. The offer has left the list in `NamedKeysTest` of what nodes may not say, since only a manager's keys open that connection.
