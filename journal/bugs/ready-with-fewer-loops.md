# A node that returned empty with fewer loops was ready too early

**Found by** a tester of this round, on real processes. With two replicas, a roll on empty volumes that lowered `--loops` lost a whole partition: 10 of 96 acknowledged writes. Each node answered `/ready` after 2 s, while that partition was on one disk.

**Cause.** A node owes no copy of a partition that its machine already has, and any complete member on that machine counted. A loop learns that its disk is new by registering. One that the new process lacks never registers, so it stayed a member until a stand-in took its place. Its copies also waited out `copy_delay`, as for a node that may return.

**Fix.** A loop has *vanished* if the process that runs its machine's first loop says in its pings that it has fewer. Such a loop counts as no copy, for any node's readiness, and is not waited for. A new node also answers for its partitions while they still look settled.

Declaring its disk lost, as for a loop that registers with another, was the other way. But its last known life still has the old disk, so the rule for a displaced member that is back would have held for a dead loop. It stays an absent member, and the old directory can return as before.

**Cost.** No format changes. While a vanished loop is still named, each report of its machine's first loop has its partitions reviewed.

**Tests.** `ReadinessTest.anEmptyNodeWithFewerLoopsIsReadyOnceTheirCopiesAreMade`, and `operator/ready-with-fewer-loops-loses-both-copies`.
