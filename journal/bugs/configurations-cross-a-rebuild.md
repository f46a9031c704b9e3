# Peers carried configurations across a rebuild, and across a leap

**Found by** a tester of the managers, on real processes. I found the twin by reading.

**How it showed.** The managers were rebuilt at new addresses, and one node was written off. Later the old managers and that node came back together. After a short cut, the other nodes followed
that node in 8 of 12 partitions, which stayed out for good while `status` was green.

**Cause.** Only the links to managers checked the epoch. A peer passed a new configuration to the old node, which reported it to the old managers. They adopted it, so their versions
outranked the new group's from then on, and came back through the same peers.

**The twin.** After managers are restored from images, a node that knows what they have forgotten must tell them so. The managers push it nothing for that reason, but a peer could
pass it a version from after their leap. It then forgot too, and a story lost an acknowledged write.

**Fix.** A configuration that a peer passes on carries its `Era`: the epoch and the last leap. A node takes it only if its own managers have told it of the same. A node that hears of a later epoch
this way promises itself to that, so it refuses the old group and cannot go on alone under it.

**Rejected.** The epoch in the heartbeat: a configuration can overtake it. Telling eras by the distance between versions: a node may be anywhere within a leap.

**Cost.** After the managers have rebooted, a node that cannot reach them takes no configuration from a peer until it can, or [a peer has asked for it](../go-betweens.md).

**Tests.** `RebuildTest.theOldGroupGetsNoPartitionBackThroughANodeThatWasWrittenOff` and `RestoredManagersTest.aPeerDoesNotTalkANodeOutOfWhatTheManagersHaveForgotten`. Both failed before the fix.
