# After a write-off, an old image is believed

**Found by** exploration, and shown on real processes by a tester of replication: 137 writes were lost, with an alarm.

**Two runs that no process can tell apart.** Members A and B lose power while the managers are down, and B is written off. In one run A's disk is intact. In the other,
writes followed and A came back from an image. Until B returns, every message and every stored byte is the same, and `write-off` is the operator's order to go on.
So A goes on, with an alarm, and reads see its state. What can be mended is what happens when B returns.

**The last moment.** B kept its copy only if it had stored a commit point beyond A's log, and so truncated the writes of its last 0.7 s in silence ([why](committed-tail-truncated.md)).
Now a configuration lists the members and vouchers that were written off, for as long as a term that began on doubted logs follows. Such a node saves its tail to a file, with an alarm,
before it truncates or deletes it.

The first fix kept the whole replica out, as for committed writes. A tester showed on real processes that after an ordinary blackout, two write-offs and their return, 8 of 12 partitions
stayed on one copy for good, or with `min_copies = 2` never served. No disk had been harmed, so that was worse than the bug.

We first meant to judge by B's stored configuration alone. That takes the tail of any primary that dies first in a rolling power loss for a lost write.

**Going back.** If B has committed entries that the history lacks, and no write has been saved since, the managers stop the partition and restart it from B's copy, as they do
for a history that a rebuild missed. Every node that is named or was written off must have answered from its own disk (`aWrittenOffNodeOnAnotherDiskHasNotReturned`), since the restart gives their copies up.
It goes by the node's report of a conflict. At first it went by the recorded openings, and a tester showed that a primary with no second machine never records them.
They do not go back for a mere tail: after an ordinary blackout that would trade intact copies for one, and gain nothing.

**What remains.** Once writes have followed the write-off there are two histories, and only an operator can choose. The tester's script keeps writing, and so still shows its loss, with the
copies kept. `writesSinceAWriteOffDoNotCostTheEarlierOnes` is expected to fail.

**Cost.** After a blackout and a write-off, a returning node may raise that alarm for entries that were never acknowledged. No command reads the file or puts its entries back.
Each file takes two syncs before the node can stand in. With syncs of 0.8 s, explored seed 772404 then misses P4.

**Tests.** In `OldDiskTest`: `anOldImageBesideAWrittenOffNodeLosesNothingOnceThatReturns`, `aPartitionOnOneMachineGoesBackToo`, `aWrittenOffNodeKeepsAlsoTheLostWriteOfItsLastMoment`,
`theLastMomentsWriteIsKeptAndItsNodeGoesOn`, `nodesThatAreWrittenOffAfterABlackoutRejoinWithTailsThatNobodyWasPromised` and `anOperatorCanChooseTheWrittenOffHistory`.

**Ended** by the [one rule for witnesses](../one-rule-for-witnesses.md). A write-off is no answer, so the image never serves unasked. The kept tails, the going back and their tests are gone. `WitnessTest.noWriteOffLetsAnOldImageGoOn` guards it.
