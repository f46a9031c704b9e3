# The old process of a replaced node acknowledged in the new one's name

**Found by** a tester of the replication core, on real processes.

**How it showed.** A node's machine dropped off the network, and the node was started elsewhere from a copy of its directory. The old machine then reached the other nodes again, but not the managers.
The new process was paused and the other two died: 101 acknowledged writes were lost. With an empty replacement, the old process instead hid the new one's death from its peers, and nothing failed over.

**Cause.** A primary counts the acks of any boot on a member's disk, since a restart ends the boot before it. That holds on one machine. Here an earlier boot ran on,
and only the managers would have refused it.

**Fix.** The old process finds out by itself. Only the managers' latest life of a node is given a role, so a configuration that newly names another life shows that this one has been replaced, and it stops.
It sees such a configuration before it can acknowledge anything, since a primary sends its own when it opens a follower. Every node now also sends its configurations to a peer whose life they do not name, which covers another disk and an old primary.

**The twin.** While the new boot was only proposed, the link could pass to the old one, whose acks then counted towards a member that was about to become sure. A primary now opens no other life than the one that it has proposed. The story for that lost a write too.

**Undone, and redone.** The [check of eras](configurations-cross-a-rebuild.md) first dropped a peer's configuration before this test, so after a reboot of the managers the old process acknowledged again.
A second tester lost 58 writes that way. A configuration of a later era now stops it too. The price: if the managers were restored from images that name a disk which a node has since replaced,
that node may stop once, though it is the right one. Random stories met that in 2 of 6,000.

That tester also let the original come back and displace its copy. Its boot is one of the copy's earlier ones, which the copy took for an ended one, and 110 writes were lost. The managers now refuse a boot
that has been replaced, so it must restart. After a rebuild they cannot know that, so a member also stops if an earlier boot of its disk is named in its place.

**Rejected.** Counting only the acks of named boots: after a blackout every partition would wait for a commit of the managers, which today gather those proposals at leisure.
Numbering the boots, and sending the numbers with addresses: a primary that gets its configuration from a peer would not have them.

**A wrong guess.** Until the new boot is named, the old one still calls itself sure, so I expected a takeover to believe it. My story could not get there: the managers know that the member is doubted,
and appoint nobody until every member is up. It would take two more harmed disks within that moment. An old process that returns before the new one has joined any partition also stops only when it reaches a manager, and delays that joining.

**Cost.** A restarted node gets each configuration from every peer, and not only from its primary. If it restarts again while it is being proposed, it waits for that outcome.

**Tests.** `ReplacedNodeTest`. All its cases failed before their fix.
