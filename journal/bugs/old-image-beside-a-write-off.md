# After a write-off, an old image is believed

**Found by** exploration, and shown on real processes by a tester of replication: 137 writes were lost, with an alarm.

**Two runs that no process can tell apart.** Members A and B lose power while the managers are down, and B is written off. In one run A's disk is intact. In the other,
writes followed and A came back from an image. Until B returns, every message and every stored byte is the same, and `write-off` is the operator's order to go on.
So A goes on, with an alarm, and reads see its state. What can be mended is what happens when B returns.

**The last moment.** B kept its copy only if it had stored a commit point beyond A's log, and so truncated the writes of its last 0.7 s in silence ([why](committed-tail-truncated.md)).
Now a configuration lists the members and vouchers that were written off, for as long as a term that began on doubted logs follows. Such a node keeps any entry from that term's
opening on. The primary judges by the openings that it has yet to report too, since B may be the second machine that it needs in order to report them.

We first meant to judge by B's stored configuration alone. That takes the tail of any primary that dies first in a rolling power loss for a lost write.

**Going back.** If B has committed entries that the history lacks, and no write has been saved since, the managers stop the partition and restart it from B's copy, as they do
for a history that a rebuild missed. Every node that is named or was written off must have answered, since the restart gives their copies up.
They do not go back for a mere tail: after an ordinary blackout that would trade intact copies for one, and gain nothing.

**What remains.** Once writes have followed the write-off there are two histories, and only an operator can choose. The tester's script keeps writing, and so still shows its loss, with the
copies kept. `writesSinceAWriteOffDoNotCostTheEarlierOnes` is expected to fail.

**Cost.** A node that is written off after a blackout and returns after all may hold a tail that was never acknowledged. It then raises the alarm too, and stays out of those
partitions until its directory is emptied.

**Tests.** In `OldDiskTest`: `anOldImageBesideAWrittenOffNodeLosesNothingOnceThatReturns`, `aWrittenOffNodeKeepsAlsoTheLostWriteOfItsLastMoment`, `theLastMomentsWriteIsKeptThroughRestarts`,
`theLastMomentsWriteIsKeptByANodeThatIsAskedToStandIn`, and for the other side `aTailThatASureMemberRuledOutIsDroppedThoughItsNodeWasWrittenOff`.
