# A node that took no new connections kept its primaries

**Found by** a tester of the core, on real processes. A fourth node joined whose port had never been opened. The balancer gave it primaries, and their keys waited until the firewall was changed, while `status` showed nothing wrong. A restart behind such a rule, a new client, or one expired certificate does the same.

**Cause.** A link between nodes works whichever end has dialled it, and nodes dial the managers. So nobody complained. A client fell back on a backup, but the relay dials too, and told nobody of its failure.

**Fix.** A relay that is not greeted has the link try new connections, once a second. If three in a row get no answer while the link is steady, the backup tells the managers. They give that node's roles to other members, and keep it as a backup.

Each try also greets the node itself, and counts only if that is answered at once. Otherwise a crowd of connections, or certificates that all expire together, would have every node accuse its peers.

**Tried first.** The backup complained of a stall, which made a cut. But a cut has no direction. A tester of that fix left only two nodes, and every role went to the closed one, since only that could dial the other.

**Not chosen.** Relaying over the link would need its own flow control for large answers. Having the primary dial back would not help with a certificate.

**Cost.** The balancer tries such a node again, ever more rarely, and each time its keys wait. The tester's scripts waited 6.2 and 10.2 s on a busy machine, where they had waited for good.

**Test.** `ClosedPortTest`. `nobodyIsBlamedWhileNoNodeCanBeDialled` fails without the greeting to itself.
